# Devices deleted the state of a model that nobody had removed

**Found by** two models that tested the agent and the operator's tools.

**Symptom.** A larger `replace-model --model` silently raised the minimum tier. Its devices deleted the residual, and after `--undo` their versions went 15, 0, 12.
The restore of a backup from before `add-model` did the same: 3, 0, 1 on real programs. An empty cluster that awaited its restore answered 410, "the cluster has
removed this model", and the model then made no contact for 15 minutes.

**Cause.** Both sides took absence for removal: the device that of an announcement, and the gateway that of the model's record.

**Fix.** A removal is now stated. The registry records each removed ID with the checksum of its name. A device stops a model that is not announced, keeps its
directory, and names its ID in check-ins. It deletes the directory only for an entry of `Reply.removed_models`. A model that is added again after a restore takes
over the directory with its name, also under another ID. The gateway answers 410 only for a recorded removal, 503 while it awaits a restore, and 400 for a model
that a restore has lost. `replace-model` says when it drops a tier.

| Rejected | Why |
|---|---|
| Send the last issued ID, and take every other absent ID for removed | A restore issues IDs again, so the removal of another model would delete the state |
| Include the removals in the list's checksum | Deployed agents compute the old checksum, and would get the list in every reply |
| Always take over a directory of the same name | If a restore brings back a removed model, its records have the sequence numbers of other updates. Such a model starts anew |

**Cost.** A reply that replaces the list has up to 8 removals of about 8 bytes. A check-in has about 3 more bytes while the device keeps an inactive model, whose
files stay on its flash. Three records gain an optional field. Agents of 0.4.0 still delete the state.

**Tests.** `tests/models/test_inactive_state.py`, and the last three of `tests/coordinator/test_added_models.py`.

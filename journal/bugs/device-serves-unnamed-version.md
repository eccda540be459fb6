# A device started to serve an undone version, or the head despite a pin

**Found by** two models, one that checked recorded histories and one that tested rollouts.

**Symptom.** After a pin, a rollback and an unpin, a reply without a download, or a cut one, moved the device to its local head, which the
rollback had undone. A device at version 0 served the head when its pin changed, and so did a new device whose pin was older than the retention window.

**Cause.** If the named version was not held, `ServedModel` chose another: the last assigned one, or else the local head. The device cannot
know whether a rollback has undone either. Two more paths led to the head: a damaged copy of the pinned version, and a lost `serving` file.

**Fix.** The device switches only to a held version of the last reply: its assignment, or without one its head or the target of one of its parts.
Otherwise it keeps the version in use, and if that is lost, it has version 0. The `transfer` file has a second copy of the selection.
A check-in reports the version that the device keeps meanwhile.

| Rejected option | Why |
|---|---|
| Keep the return from a withdrawn candidate to its former baseline | A rollback can undo both. An abort names the baseline, so it still needs no download |
| A list of undone versions in the reply | A gateway knows only the rollbacks of the retention window |
| Without an assignment, accept only the reply's head | A device that catches up over days would never leave its old pin |

**Cost.** A new device, or one with a damaged copy, forecasts without the model until its pinned version arrives. The `transfer` file gains an
optional field. Agents of 0.4.0 keep the fault until they are upgraded.

**Tests.** `test_reply_without_its_download_changes_no_weights`, `test_new_device_does_not_serve_the_head_before_its_pinned_version_arrives`,
`test_version_in_use_serves_until_the_next_one_arrives`, `test_damaged_copy_is_never_used_and_is_downloaded_again`,
`test_pin_below_the_head_outlasts_the_loss_of_the_serving_file`, and the state machine `test_agents_serve_the_versions_of_the_model`.

# A model that got a removed ID after a restore started without its residual

**Found by** a model that tested the fix for [its version number](restore-resets-added-model-version.md). It was a known issue.

**Symptom.** `remove-model`, `add-model` of the same name, training, a restore of an older backup, and `add-model` again. The model had its first ID, and devices
started it anew. The files of the second ID stayed unused, even after `remove-model`.

**Cause.** A device starts an ID anew if it has seen its removal, because a restored record could have a higher sequence number, which deletes the residual. The
announcement does not tell a restored model from a new one. A removal named only one ID.

**Fix.** The reply to the new state's first check-in does tell: it has the record's sequence number and the model's digest. If the record has no update, and the
earlier state is of that model, the device replaces the new state with it. Otherwise it keeps both, because a newer backup may need the earlier one. The removal of a
model that the device runs now deletes all directories with its name, unless a restore came in between, which could be reporting an old removal.

| Option | Why not |
|---|---|
| A field in the announcement | It would change the list's checksum, which deployed agents compute |
| Continue the sequence numbers across a removal | Existing state lacks them, and a restored model with another manifest would still delete the residual |

**Cost.** One more check-in, once. The list of models gains an optional field.

**Tests.** The last two of `tests/models/test_inactive_state.py`.

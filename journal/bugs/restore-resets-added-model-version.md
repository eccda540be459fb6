# A restore reset the version number of a model that had been removed and added again

**Found by** a model that tested [the fix that keeps an unannounced model's state](unannounced-model-state-deleted.md).

**Symptom.** `remove-model`, `add-model` of the same name, and training. Then a restore gave that name its first ID again, through the backup or a new
`add-model`. The agent's `model_version` went from 5 to 0, although nobody had removed the model that it ran.

**Cause.** A device starts an ID anew if it has seen its removal, because the restored records have the sequence numbers of other updates. The version number
was in the directory of the other ID, which it keeps.

**Fix.** Before it opens a model, the device raises its version offset above the versions of every inactive directory with that name.

**Cost.** While such a directory exists, each opening of the model reads its state too.

The residual needed [another fix](reissued-model-id-loses-residual.md).

**Tests.** `test_version_number_outlasts_a_restore_to_an_id_that_was_removed` in `tests/models/test_inactive_state.py`.

# A pending replacement overrode later settings

**Found by.** A model that tested losses.

**Symptom.** After an interrupted `replace-model --daily-bytes`, a lower budget from `configure` or `restore` was
confirmed and then replaced.

**Cause.** The leader applied the replacement's stored settings at its publication.

**Fix.** A change of the settings also enters the pending replacement, in the same transaction. Only removing the name
would not do, because an undo reverts each setting that looks unchanged.

**Cost.** A merge that is in progress for the replacement is computed again.

**Test.** `test_pending_replacement_keeps_the_settings_of_later_commands`.

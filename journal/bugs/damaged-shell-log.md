# A damaged log entry silently activated an older version

**Found by** a model that tested devices. One flipped bit in the log of `shell-0` took `model_version` from 6 to 2
without a warning. After a rollback, those could be the rejected weights.

**Cause.** A shell is loaded up to its first damaged entry, which looks like one that a power loss has torn.

**Fix.** The file `transfer`, which every contact writes anyway, records the active slice. A shorter log is reported as a
loss. Its weights remain the base of the next download, but are not used, and `model_version` keeps its value.

**Cost.** Until its next download, such a device forecasts without the model. The last entry of a download that was
interrupted after shell 0 is not covered, and a device that loses all of `shell-0` still starts again at version 0.

**Test.** `test_damaged_log_entry_is_reported_and_activates_no_older_version`.

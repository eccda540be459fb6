# A site setting that one restore had dropped returned at the next

**Found by.** A model that tested the operator's commands.

**Symptom.** A site was paused on the empty nodes. The restore of a backup without site settings dropped the pause, and the restore of the next backup had it again.

**Cause.** The first restore left the key `sites`, which only the digest in the settings made invisible. The second took the difference for the inconsistent read of
a backup by 0.2.0, and repaired it.

**Fix.** A restore first deletes the empty cluster's sites and rollouts. In a backup of a later release than 0.2.0, sites without a digest are ignored.

**Cost.** None.

**Test.** `test_setting_that_a_restore_has_dropped_does_not_return`.

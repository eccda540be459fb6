# The audit reported the updates of other devices as violations

**Found by.** A model that compared the documents with the promises.

**Symptom.** If a device outside the simulation trained in its cluster, the audit reported "refused, repeated or unsent
updates" under P1.

**Cause.** With a complete history of every shard, the checker assumed that it knew every upload.

**Fix.** If the cluster has more devices than the run, the collector counts the others with an acknowledged update. With
any, a version with additional updates is a gap, as after the loss of a shard. A missing update is still a violation if
the counts show it.

**Cost.** In that case, one read of all device records.

**Test.** `tests/audit/test_other_devices.py`.

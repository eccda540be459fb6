# A full disk counted as corruption

**Found by** models that tested storage and the assumptions about etcd. When three disks filled, two voters deleted
their intact logs, and `/readyz` advised emptying the third. With 30 MB free, a voter rejoined once a second.

**Cause.** Any exit of etcd with an error counted against the data.

**Fix.** Before each start the node allocates the space that etcd needs. If that fails, the exit does not count, and the
node waits and names the error. It reports no log meanwhile, so that the others can make a cold start without it, and
they name its disk instead of advising a restore. The advice for lost disks now says to keep the data directories.
Rejoins that keep failing wait up to 16 s.

**Cost.** etcd does not start with less than 81 MB free, which includes its preallocated log file.

**Tests.** `test_full_disks_keep_their_logs_and_are_named`, `test_cold_start_does_not_wait_for_a_full_disk`.

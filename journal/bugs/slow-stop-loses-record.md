# After a week, SIGTERM left no stop record

**Found by** a model that tested the core. With one of three voters down, a clean restart of another stopped the cluster until an operator
acted. Its log had 1,159,120 records of the size of a lease renewal, which an idle cluster writes in about a week. Nothing was lost.

**Cause.** The stop record needs `summarize_log`, which took 11.4 s for those 117 MB. The supervisor killed each service 10 s after SIGTERM.

**Fix.** The member service gets 50 s. etcd keeps two log files of 64 MB, which bounds the pass.

**Test.** `test_voter_with_a_long_log_leaves_a_stop_record`, which delays the pass instead of writing such a log.

**Cost.** A node whose member service hangs stops 40 s later. The unit file's timeout is 90 s instead of 60. A start still reads the
log more than once, and a machine that is four times slower still loses the record.

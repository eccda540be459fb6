# A stop record could describe a log that was not durable

**Found by** a model that read the restart code.

**Symptom.** etcd is killed between a write of its log and the `fsync`, and the node stops and then loses power. Its log no
longer matches its stop record, so with a second voter down, the cluster needs an operator.

**Cause.** The node summarized the log from the page cache.

**Fix.** It syncs the log files and their directory first, which also covers the reports of a cold start. etcd replays the
log into the database, so that file needs no sync. If the sync fails, the log is still read, as before.

**Cost.** Two syncs per log file at each start and stop of etcd.

**Test.** `test_log_of_a_killed_etcd_is_durable_before_its_stop_record_exists`.

**A run with a real file system.** A voter had its data on an ext4 image, and `strace` killed its etcd at a `fdatasync`. After
the node's stop, a copy of the image had the log of the stop record, which ended at entry 44. Without the sync it ended at 43.

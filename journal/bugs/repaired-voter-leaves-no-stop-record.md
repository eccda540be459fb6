# A repaired voter left no stop record

**Found by** a model that reviewed the replacement of a voter's data.

**Symptom.** A voter replaced its corrupt database and voted again. Its next orderly stop logged `etcd_data_unusable`. When
it restarted while a second of three voters was stopped, the cluster had no quorum until that one returned.

**Cause.** Since the previous data is kept during a rejoin, the count of failed starts was reset only when etcd ended by
itself. A shutdown cancels that code, so the old data's count made the new log count as unreadable.

**Fix.** The count is reset whenever a run in which the member has voted ends, also by cancellation.

**Test.** `test_repaired_voter_leaves_a_stop_record` in `tests/cluster/test_data_replacement.py`.

**Cost.** None known.

# A flipped compaction revision kept the cluster from starting

- **Found by** a model that tested storage.
- **Symptom:** after a power loss with one lagging voter and one flipped bit on another, all three nodes stayed unready.
  The bit put `finishedCompactRev` (etcd 3.4.23) or `scheduledCompactRev` (3.5.16) above the last revision.
- **Cause:** the check before a start gave neither counter an upper bound. etcd raised its revision to the counter, and
  the lagging voter copied that database.
- **Fix:** `check_compaction_revisions` refuses a finished revision above the scheduled one. It refuses a scheduled one
  above the last record, unless the finished one or a request in the log equals it.
- **Rejected:** refusing every counter above the last record. etcd compacts a last revision that has only deletions, so
  that would refuse the intact databases of all voters.
- **Test:** `tests/cluster/test_compaction_revisions.py`.
- **Cost:** two reads of one small bucket at each start.

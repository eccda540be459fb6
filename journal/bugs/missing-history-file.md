# A missing `history.json` spread, and misordered two histories

**Found by** a model that tested the core. After one voter had lost the file and the others had rejoined, a disk from
before a restore counted as the later one, and stopped the cluster.

**Cause.** A disk without the file looks like one of 0.2.0, with a start time of 0, and each joiner copied that.

**Fix.** Before a member without a start time reports its history, it takes the time from a voter with the same etcd
cluster ID. A running member rewrites a file that disappears.

**Cost.** One small read per poll. A cluster whose voters have all lost the time under 0.3.0 cannot get it back.

**Test.** `test_missing_history_file_gets_its_start_time_back`.

# A node kept acknowledging after its open files were deleted

**Found by** a model that tested the core, for a single node. A review of that fix found the other cases.

**Symptom.** After `metadata.sqlite`, its log or the data directory was deleted, a single node stayed ready. It acknowledged
updates that no restart would find. A voter whose etcd log or database was deleted stayed ready too, without a durable
copy. A single node noticed a deleted segment only at its next scrub, up to 6 hours later.

**Cause.** Writes and `fsync` succeed on an unlinked file. The check of etcd's files took a missing one for a file that etcd
had just rotated.

**Fix.**

- SQLite: before each write of the revision file, the inodes of the database, the log and the `-shm` file are compared with
  those at their paths. After a difference, a checkpoint saves the log's commits, and the node exits. It advises a restart,
  because a restore would discard those commits.
- etcd: a running member without a log or a database counts as corrupt, and rejoins.
- Blobs: each pass of a single node's maintenance, every 3 s, checks that the blobs in use exist.

**Failed attempt.** A check only after the commit refuses the upload, but the next read then records that commit, and a retry
gets its verdict. Reads that find an unrecorded commit therefore check too. Without its `-shm` file, a restarted process
would share no locks with the others.

**Cost.** Twelve `stat` calls per commit, and one per blob in use every 3 s on a single node.

**Tests.** `tests/cluster/test_deleted_files.py`, and the last three of `tests/storage/test_sqlite_integrity.py`.

# After an I/O error, a single node called its intact database corrupt

**Found by** a model that tested storage faults, once. With `strace -e inject=pread64:error=EIO`, it showed in a running node and in 4 of 4 starts.

**Symptom.** The node exited with "metadata.sqlite is corrupt", and advised a restore into an empty directory. Without the fault, the same directory started.
A blob that gave EIO had the opposite effect: the node stayed ready, deleted no garbage, and never became ready after a restart.

**Cause.** SQLite returns `SQLITE_IOERR_CORRUPTFS` for EIO, and a statement turns that into `SQLITE_CORRUPT`. `quick_check` lists such a page as a fault.
`SQLITE_READONLY` counted as damage too. The blob check only logged a failed read, in every pass.

**Fix.** These results are now a suspicion. The start repeats its check on a temporary copy, and advises a restore only if the copy fails too. A running node
asks for a restart instead: it cannot copy the file, because closing a descriptor would release SQLite's locks. A blob that is unreadable in three passes stops
the node with its path. Each message that asks for a new data directory says to keep the old one.

A second check of the same file was rejected, because an intermittent fault can fail both.

A model that read the fix found that EMFILE, ENFILE and ENOMEM counted toward the three passes, so load could stop an intact node. They no longer count. The
refusal of an edited node list and the help of `restore` also lacked the advice to keep the directory.

**Cost.** Damage that only SQLite's page structure shows takes one more start before the advice. A failed start needs temporary space for the database.

**Test.** `tests/cluster/test_read_errors.py`.

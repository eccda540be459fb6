# A killed `init` or node left a temporary file

**Found by.** A model that tested killed commands. It was the open part of [an earlier bug](killed-backup-leaves-file.md).

**Symptom.** After SIGKILL, the directory of `init` held `.operator.token.XXXXXXXX.tmp`, or the like of the cluster secret or an
authority's key. A node's data directory kept `.identity.json.XXXXXXXX.tmp` for good.

**Cause.** `write_atomically` leaves the cleanup to the directory's owner, and these had none. `write_with_cleanup` gave even a new
file a temporary name during its second `fsync`.

**Fix.** `write_with_cleanup` links a file that replaces none to its final name. `init`, revocation pages, the pending node of
`add-node` and a simulation's results use it. A node deletes the temporary files of its data directory once it has the lock, so the
durability of its state depends on nothing new.

**Limit.** Linux cannot link over an existing file. A kill between the link and the rename of a replacement, or any kill without
`O_TMPFILE`, leaves `.sparsefed-XXXXXXXX.tmp` with the file's mode, until a write in that directory an hour later.

**Cost.** One more `fsync` and one listing of the directory for each such file.

**Tests.** `test_killed_init_leaves_no_temporary_file`, `test_node_deletes_the_temporary_file_of_a_killed_write_at_its_start`.

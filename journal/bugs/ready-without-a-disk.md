# A node that could not write, or kept losing a process, stayed ready

**Found by** a model that tested storage. A single node with a full or read-only disk answered devices with 503 and was
ready. So was a non-voter with a read-only disk, whose storage process exited every 5 s. A single node that started on a full
disk died of SIGBUS.

**Cause.** Readiness tested only reads, and ignored the supervisor's restarts. Opening the blob directory synced its parent,
and garbage collection let errors escape. SQLite maps its `-shm` file after writing one byte of each page, which leaves holes
if blocks are smaller than pages: the SIGBUS repeated on ext4 with blocks of 1 KiB, but not of 4 KiB.

**Fix.** A single node writes a probe of 32 KiB every 3 s, and compares its free space with the largest blob that failed. A
role whose processes have all exited three times makes the node unready until one has run for 10 s. The parent is synced by the
first write, and a failed deletion is left to the next pass. A start without 256 KiB of free space is refused with that cause.
Allocating the `-shm` file beforehand failed: SQLite truncates it, and the SIGBUS remained.

**Cost.** Two more syncs every 3 s on a single node, and one that was killed no longer starts on a full disk. A load balancer also keeps downloads from a node that cannot write.

**Tests.** `tests/cluster/test_readiness.py`. The read-only disk and the full disk at the start are injected errors there, because
real ones need root.

**Voters.** An idle voter with a full disk stayed ready too, because etcd reuses its pages after a compaction. `cluster wait` then
let a rolling restart end the write quorum. Voters now run the same probe, without its sync: etcd exits if a sync fails, and a
disk with 20 IOPS has none to spare. A single node's probe became an unnamed file, with one sync.

# Backup and restore

## Problem

The only advice was to copy the data directories. Such a copy is consistent only if the nodes are
stopped, cannot move from SQLite to etcd, and after its restore every device that was ahead failed the
checksum of each download for ever.

## Reading a consistent state

| Option | Result |
|---|---|
| etcd's snapshot, or SQLite's backup API | Not built. Neither has the blobs or restores into the other store |
| One range read of all mutable keys | Built first. 2 s with 40,000 devices. With 1,000,000 it passed the 6 s timeout, and other reads then timed out too |
| Pages at a fixed revision | Not built. etcd is compacted after 30 s, and SQLite has no old revisions |
| Pages without a snapshot, then a repair | Chosen |

The repair is small because a restore makes every device record stale anyway. A stale record is harmful
in one case: the backup holds an update whose acknowledgement the record lacks, so the device would be
refused and would add applied mass to its residual. Device records are therefore read first and the head
afterwards, and each record gets the receipts of the segments since the start. Reading them after the
head would need the opposite repair, of receipts, assignments and transfers that name later versions.

A checkpoint deletes segment records at once, and their blobs within 3 s. A hold in the metadata keeps
both. It expires 64 versions after its last renewal, so it needs no clock and bounds the disk that an
abandoned backup costs. The backup compares each version's update count with the segments that it found,
so an expired hold gives an error, never a wrong file.

## Restoring

The first transaction deletes the control record, without which no node serves or leads. The last one
writes it with a new epoch. Those in between compare an ID that covers the backup and the operator's
revocations and settings, so a delayed request of an earlier attempt writes equal bytes or fails. The
command verifies the whole file before its first request.

A scheduled backup of a cluster that had just restarted on empty disks would have replaced the only good
file with an empty one. That is now refused.

## Time

`python experiments/operations/time_backup.py --round-count 5 --process-count 3`: three nodes,
16,250,000 parameters, 40,000 devices and rounds of 5,000 generated updates, all on 8 shared cores of a
busy machine. These runs had the single range read.

| | Size | Time |
|---|---|---|
| Backup, one request at a time | 434 MB; 860 MB | 9.5 to 12.5 s; 39 s (profiled, beside another backup) |
| Backup, 6 connections over all nodes | 434 MB; 860 MB; 1,018 MB | 4.1 s; 8.1 s; 11.4 s |
| Restore, 6 connections | 1,008 MB | 11.5, 11.9 and 12.2 s |

The machine's load differed between the first two rows. In the profile, the command waited 21 s for the
node and 11 s for its own disk, in turn.

With pages, at a load average of 100 to 130 on 32 cores, 861 MB took 12.4 and 13.8 s to back up (the
slowest backup under load took 22.5 s) and 23.4 s to restore. 1,000,000 devices without versions took
140 s and 238 s, and the leader did not change during the backup.

## Auditing across a restore

An update is identified by its name and by the epoch that merges its base version, so one that is pending
across a restore can have a verdict in each. The simulator records the cluster's state just before the
loss, between two windows, and the audit recomputes the lost versions too.

Both violations that early runs reported were the audit's own. A device that reboots while it joins an
epoch reports its lost version once more, before its first reply. And the charges in a restored ledger
were taken for an assignment in a lost reply. The ledger's total at a device's first reply in an epoch is
the one value that the audit cannot derive; wire bytes are still checked exactly.

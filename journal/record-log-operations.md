# Backups, the migration and recovery on the record log

**Problem.** With 6,000,000 records in etcd, `backup` had not ended after 150 s and its client had grown to 2.9 GiB, and a killed voter rejoined
after 339 s. A prototype of [the log](record-log.md) still took 20 s to rejoin, although its etcd had only 63 MiB.

## Backup and restore

The rejected options were not built.

| Question | Chosen | Rejected, and why |
|---|---|---|
| Where the records come from | Pages of any node's table, and then the head and the accepted segments | A new checkpoint is one position, but writes the whole fleet to three disks, and its head would still be older than the segments |
| How the client streams | The file has the records first, then the header, and the receipts that the records may lack. `restore` applies those | With the header first, the client must hold every record until it knows the receipts |
| Which records `restore` decodes | Those that the hashes in the summary rows select: revoked, named, with a receipt, or with an ID that occurs twice | Decoding all, with a dictionary of all IDs, takes gigabytes |
| How records enter a cluster | As the chunks of a new log's first checkpoint, in the transaction that ends the restore | Batches would need a transaction each, and a way to forget an interrupted restore |

A backup therefore has no log and no unfiltered segment. Its records are not of one position: each is at least as new as the backup's start, and
the receipts make it agree with the head.

**Wrong guess:** filtering the segments moved them to the end of the download. Their blobs expire first, which a test noticed.

## Migration

One transaction compares and deletes 2,000 old keys, and stores the pointer of the blob that holds them. Converting all and deleting later would
be simpler, but a request of an earlier release compares only its own record, so it could commit after its conversion and be lost.

The keys that split etcd's verification into ranges stay, although they serve only a large etcd: a voter that is killed during the migration must
still verify one. etcd never shrinks its file, and a rejoin copies the free pages too, so a member defragments a file that is three quarters empty.

## Where a rejoin's time went

A model of 1,625,000 parameters, about 64,000 keys of 150 bytes and 60 writes a second, with three nodes on four cores. These are single
timelines. A killed voter was ready after 8.5 and 12.0 s, and two after 20.6 s.

| Cause | Cost | Change |
|---|---|---|
| Numba compiled a kernel before the supervisor forked anything | 1.3 to 3.5 s | Only the gateways wait for it |
| A new learner serves clients only after it has applied an entry that it proposes. In 2 of 4 rejoins it waited for that request's timeout, presumably because the leader's snapshot already had the entry | 6 s | A learner that is silent for 1 s after its copy is restarted once |
| The surviving voter waited for two failed reads before it stopped for a cold start | 2 s | One suffices if a majority reports that it is stopped |
| It then ignored SIGTERM, because it could not hand over the leadership | 1 s | It is killed |
| Each start from a disk decoded the whole log four times, without a schema | 0.7 s a pass for 60,000 entries | A schema for the frequent records; two of the passes decode only the end |

Afterwards, with as many keys but a log of 4,000 entries, one voter took 5.3 to 7.1 s (4 runs), and two voters had a quorum again after 7.8 s.
Every start also verifies the node's blobs, now in groups instead of one thread switch for each of tens of thousands of batches.

Readiness used to learn of an unverified copy of etcd's database from a poll. Each request now checks the file.

## Results

[The figures](../docs/performance.md#failover-and-recovery) are of two runs. In the first, a migration and a restore of 10,000,000 devices shared the
machine's disk, and the host withheld CPU time. Its check-in p99 was 8 s before any fault, and the cluster did not work off its backlog between the last
three faults, which were 5 s apart. In the second, 30 s apart, it did: the p99 was 0.5 to 1.9 s around single kills, and 12 to 33 s after double
kills and during the rebuild of a disk. The cause of the last figure was not examined.

The migration of 60,000 devices finished with sampled records intact after kills of one, two and three nodes. With 1,000,000, it had continued after the same
kills when the run's time ended. Each cold start on the old database cost 40 to 80 s.

**What stands in the way.** A table loads about 330,000 records a second in one Python thread, which is 30 of the 40 s of a rebuild. Under load, the
repair of thousands of batch blobs and their replay take about 20 s each. A restart is bounded by the imports (1 s) and by Numba (2 s). An upgrade's outage
is half the check of the old database, which is in Python and visits every revision.

## Enrollment and rebuilds on separate machines

Enrolling 10,000,000 devices took 968 s there, and we guessed a chain of round trips. But `provision` keeps its controller 87% busy, with a flat profile. The benchmark
was slower than that: the same controller also answered the other shards' reads of their secrets, and was idle while the next request was built. Both are changed, and were not timed apart.

A rebuild without a table checkpoint took 146 s, and replays the enrollment's batches. A batch of only new records now skips the table's journal, and records are packed in arrays.
The files have the same bytes. Three alternating runs on a busy machine, in µs a record:

| | Before | After |
|---|---|---|
| Applying 16,000 new records | 7.1, 6.6, 7.0 | 2.5, 2.4, 2.6 |
| Loading a checkpoint's chunk | 5.8, 5.3, 6.3 | 2.5, 2.3, 2.3 |
| Applying 5 changed records | 58, 59, 60 | 70, 71, 80 |
| `provision_devices` of 320,000 on three nodes, wall time | 55, 54, 48 | 43, 37, 42 |

The rest of an enrollment is one Python thread that builds, signs and encodes each record. Only several controllers at once would shorten it, and their transactions conflict.

Under load there, `status` took 4 s when called every 11 s, which suggests that it waited its 3 s for a scan and then returned the previous one. After a scan of over 2 s, a request now
gets totals of up to 30 s at once, and starts the next scan. Totals that are always under 10 s old would need a scan of 10,000,000 rows every few seconds on every node.

**Not changed.** The check of etcd's database before a migration is what finds flipped bits, and has no cheap part to remove.

## Latency after a fault

`time_large_fleet.py --device-count 200000 --contacts-per-second 150 --gateway-count 1 --process-count 1` on three cores of a busy machine, single runs. At that rate
the gateways have spare capacity, so only a stall can raise the latency. A round without a fault had a check-in p99 of 0.6 to 1.4 s.

| Finding | Change |
|---|---|
| The round of a wiped disk had a p99 of 1.6 s, so the rebuild stalls nothing. The load generator sent all of a failed node's contacts to the next node, which got twice its load | It spreads them, as agents do. Earlier figures with a failed node are too high by an unknown amount |
| After two kills, the third voter waited for two read timeouts | One. The voters had a quorum after 3.6 and 4.7 s, instead of 6.9 |
| A gateway logged each failed request: 565 lines in 6 s | One a second for each error |

**The p99 after two kills did not fall:** it was 13.7 s before, and 10.6 and 13.8 s after. The restarted gateways waited for Numba until 10 to 11 s, because two supervisors and two
controllers compiled on three cores, and a contact's backoff reaches 5 s. Numba's cache would remove that, but its files have no checksum, so a flipped bit could change a sum.

## The migration, again

No node repaired blobs before the migration had ended, although its chunks are the only copy of the records. Nodes now fetch them meanwhile, and delete nothing.

A profile showed three kinds of repeated work. Each voter checked the old database again 2 s after its start. A second node kept converting batches that the first
committed. And `msgspec.convert` took half of a conversion (37 µs before, 28 after). With 200,000 devices and three nodes on three busy cores, alternating, the outage was 50, 42 and 48 s
before and 43, 40 and 39 s after. Of those, 16 to 18 s are still the check of the old database and etcd's start, and etcd needs about 90 ms for each batch's comparisons and deletions.
The check takes 15 µs a record on a busy core, and no line of it has a tenth of that, so it would need compiled code.

## Fault runs

205 bit flips had no violation. Of 84 reproductions of earlier bugs, 81 passed unchanged and none showed its bug. One hides a device's key in etcd, and
passed as a copy that hides a log entry and deletes the table. One passed with a longer timeout for its setup, and one needs nodes of two releases.

Seeds 45000 to 45039 all passed at `0b77d9d4`, beside the test suite. Before that, the campaign ran on a machine with four to five runnable threads per core. Of 78 finished schedules, four failed, none with a wrong answer:

| Seed | Failure | Cause |
|---|---|---|
| 41002 | The next commit came 38 s after a kill | It ran at a low priority, and a node's imports took 14 s. Not examined further |
| 42022 | 36 s | A new leader served after 5 s, but the automatic quorum had just risen from 3 to 52, as it did once more without a fault |
| 42033 | 41 s after a restore | The restored records looked overdue, so training was suspended until the devices had checked in. They now count for one period, and the seed passes with 5 s |
| 43011 | An agent discarded its weights without a restore | The check was wrong: the agent had missed two replacements that led back to its model. With the corrected check, the record passes |

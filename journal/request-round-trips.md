# The round trips of a request

**The problem.** A check-in waited for the running batch, and then for six steps in a row. The medians are from the model of the main job on separate machines,
[with its downloads queued](download-queue.md):

| Step | ms | Now |
|---|---|---|
| Read the view from two etcd members, and in a third of the cases ask a third time | 25 | Skipped after a recent read |
| Compose a missing difference, for 73% of the check-ins | 47 | Done when the version appears |
| Write the records' blob, or the segment, to two disks | 14 | |
| Commit in etcd | 13 | |
| Confirm that on a second member, with a linearizable read | 14 | 7, with a serializable one |
| Apply the log's tail | 2 | |

The roofline is the blob and the commit, about 27 ms. An upload at the end of a round now takes 24 to 41 ms in its gateway.

## The changes

**A cached view** (`gateway/view_cache.py`). A batch of under 64 requests is decided on a view that is at most 0.5 s old, and on the local table. Its commit compares the revision
of every key of that view, and the log compares each record, so a decision takes effect only if a read would have led to it. A decision that commits nothing, raises an error or
needs a missing difference is repeated after a read. A watch discards the view early, but is only a hint. [The earlier objection](contact-cost.md), that a reply without a write
would rest on an old head, therefore does not apply. A single node, an added model and a slow quorum always read.

**A serializable confirmation** (`storage/etcd_store.py`). A member that has the revision which a transaction has just created is current, so it need not ask a quorum. It counts only
if it agrees and both files are known to be verified. Otherwise, or after 50 ms, the linearizable read runs as before. Under one commit in five needed it.

**A prefetch** (`downloads/prefetch.py`). A gateway that sent at least 1 MiB of the last version reads the view after each change. For a new version, it composes the
successors of the differences that it sent twice or more. Gateways take them in random order, and share them through their files.

## Each change by itself

On separate machines, with 12 downloads at a time and five rounds each:

| ms: median, p99 | Check-in | Upload |
|---|---|---|
| None | 517, 1,119 | 194, 551 |
| Serializable confirmation | 468, 1,124 | 156, 458 |
| Cached view | 517, 983 | 126, 383 |
| Compressed batches | 475, 1,034 | 201, 475 |

On one machine with 32 cores, where no link limits. Three runs, in each of which the variants alternate for five rounds. Updates are generated, and no sum was checked.
The host withheld much CPU time in the last two large runs.

| Median, ms | Check-in, 80 contacts a round | Upload | Check-in, 850 contacts a round | Upload |
|---|---|---|---|---|
| None | 49, 39, 51 | 33, 28, 36 | 153, 313, 261 | 46, 81, 82 |
| Confirmation and view | 52, 41, 46 | 26, 20, 25 | 173, 240, 259 | 32, 82, 50 |
| Also the prefetch | 27, 24, 30 | 25, 23, 26 | 93, 203, 156 | 32, 70, 57 |

With the prefetch, 7 to 10% of the large runs' check-ins missed a difference, instead of 64%. It needs a gap between the publication and the first check-ins, which was over 50 ms here.
**The small rounds got shorter by only 1%,** because their devices compute for 1.2 s.

At `0e1da8a8`, against the same commit with these three changes turned off, in three alternating runs that were all verified:

| | Off | On |
|---|---|---|
| `bench fleet --parameter-count 1625000 --contacts-per-second 400 --duration-seconds 20` on 8 cores: CPU s | 21.3, 21.1, 21.8 | 18.3, 20.4, 19.2 |
| `bench round` at real size: updates/s | 934, 1,266, 1,375 | 1,369, 1,206, 1,231 |
| Its CPU s | 35.8, 25.5, 27.5 | 25.7, 27.9, 28.1 |

## Rejected

**Compressed batches** (`experiments/cluster/compressed_batches.patch`). With zlib and a limit of 4 kB, three quarters of the record blobs fit into their log entries. But every commit
returns two or three pages of the log, which grew from 20 to 80 kB. That added about 40 MB a round to etcd's responses, for no gain above the noise.

## Wrong guesses

- We expected the round trips to be the largest wait. [Lost packets were](download-queue.md), and they hid these gains completely.
- With three nodes, gateways do not fetch blobs again. Nine nodes were not measured.
- Check-ins without an assignment were not measured, and are unchanged.

## Costs

- A change of the view between a decision and its commit now fails that batch, which writes its blobs again. The clock changes every 10 s.
- A node's table can lack a device's last write. The new write then loses, and the request is decided again. Such a write can put an erased unit's names into the log for 0.5 s after the erasure.
- Each gateway has a watch, also while it is idle. A wrong prediction wastes up to 96 compositions a version.

**What stands in the way.** A request still waits for the running commit, on average for half of one. In a burst, each step also waits for a group of 32 handshakes in the same event loop.

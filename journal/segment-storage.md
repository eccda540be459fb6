# A file per segment, or a log

A prototype with 18 updates per segment had saved 1.6 of 15.6 CPU seconds with preallocated logs.

CPU milliseconds per durable segment, one run on a busy VM (`experiments/cluster/segment_writes.py`):

| Segment | Files | Files, `O_DIRECT` | Log | Log, `O_DIRECT` | Overwritten log |
|---|---|---|---|---|---|
| 256 KiB | 1.25 | 1.98 | 0.30 | 0.19 | 0.13 |
| 1 MiB | 2.40 | 1.97 | 0.52 | 0.34 | 0.27 |
| 4 MiB | 5.87 | 2.77 | 10.09 | 0.62 | 1.15 |

A log saves about 2 ms per copy. After [timed batches](batch-pacing.md), a segment has about 25
updates at 280 contacts/s, so three copies would save an estimated 0.25 of 5.8 ms per update. A log
needs an index that several processes share, recovery of a torn tail, and its own repair and garbage
collection. We kept the files, and did not build the log.

On the busy VM, 14% of a round's samples were the kernel clearing new pages, so we tried `O_DIRECT` in
the product. On a quiet VM it gained nothing: the storage processes took 3.2 and 3.6 s against 3.0 and
3.2, and the fleet 8.0 and 8.6 ms against 8.0 and 8.1.

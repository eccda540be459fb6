# Integrity of stored values

## Problem

Neither SQLite nor etcd checksums its database file. One flipped bit in one member's `daily_bytes`
was served, and a rolling restart copied it to all three nodes. On a single node, 5 of 12 flips
stopped publication, and a lost `-wal` file silently undid a revocation.

A checksum over key and value is the easy part. It cannot show a key that is missing, an older
value that is intact, or a wrong revision, which etcd assigns only after the value is written.

## Options for missing keys

| Option | Result |
|---|---|
| A count or digest of all keys, updated by every transaction | Not built: all gateways would conflict on it, and only a full scan could verify it |
| Each row names the next key | Not built: neighboring inserts conflict, and an old page is still consistent with itself |
| etcd's periodic corruption check | Not used: a wrong value is served until the next check |
| Two independent copies must agree | Chosen. etcd has them already; SQLite gets a second table of keys and revisions |

A transaction's outcome needs two etcd members too. Each member evaluates comparisons on its own
file, so with one flipped `mod_revision` a member reports a commit that the others refused. A test
shows this. The confirmation is one read of one key per batch. A watch on a second member could
hide its latency; that is not built.

A learner serves no linearizable read, so its copy cannot confirm the leader it came from. It is
compared with two voters before its promotion.

For SQLite's log, the alternative was a rollback journal, which has no log to lose but blocks
readers during commits. A second file with the last revision costs one `fdatasync`.

## Migration

A value with a checksum has a 4-byte magic number and an 8-byte checksum. One flip can break only
one of them, so it cannot make a value look like one in the old format. Once a marker key exists, a
value without a checksum is corrupt. Four clients that all converted pages of 256 keys needed 55 s
for 80,000 keys. With larger pages and a backoff after a conflict, they needed 10 s.

## Cost

A batch of 64 keys with 150 bytes each, as medians of 120 calls in three alternating runs. The
machine was heavily loaded, so the ratios mean more than the times.

| | Before, ms | After, ms | Client CPU before, ms | After, ms |
|---|---|---|---|---|
| etcd transaction | 5.8 to 6.8 | 9.2 to 13.9 | 2.2 to 2.5 | 4.0 to 4.9 |
| etcd read | 3.3 to 4.1 | 5.5 to 5.9 | 2.0 to 2.2 | 3.7 to 4.1 |
| SQLite transaction | 2.1 to 2.2 | 3.4 to 5.1 | 1.5 to 1.7 | 2.5 to 3.0 |
| SQLite read | 0.6 | 0.9 to 1.2 | 0.6 | 0.9 to 1.2 |

For 500 updates at real size, the kernel took 0.47 to 0.75 CPU seconds without its bounds checks
and 0.38 to 0.67 with them: no measurable cost. SHA-256 of the same payloads takes 0.08 s.

## What the flips found

The design above served no wrong metadata value. But `tools/bit_flips` found these faults:

| Fault | Fix |
|---|---|
| A single node with a corrupt segment served a shorter list of staged updates before it stopped | It answers 503 |
| Flips in the log or a snapshot file of a running member accumulated on two nodes; the next power loss found one usable log | The log is checked while etcd runs |
| A flip in an old revision crashed every joiner. A damaged deletion record brought a key back after a restart | `HashKV` is compared; a joiner that fails twice has the leader replaced |
| `HashKV` skips records that the last compaction kept and that are now superseded | A second hash, just after the compaction's revision |
| With a flipped applied index a member skipped its log, never reached the compared revision, and so was never compared | A member that answers a linearizable read from behind both others is corrupt |
| While the third voter rejoined, a key that was hidden on one of the other two left a tie for good: 5 of 990 flips | The loser is a member whose keys are out of order, whose revision exceeds the log's length, or which has crashed and has the older copy |
| Two voters had damage that only a start reads: 2 of 990 flips. The likely causes are a bad offset in one of etcd's own tables, and a record out of order, which no compaction removes | `Hash` reads every table, and the node walks the file's trees |

The wrong guess was that data which no request reads does not matter: a start reads all of it.

One mode of the tool was wrong. It wiped a second node's disk right after the flip, which makes two
lost disks of three, and the cluster rightly stopped. It now kills that node, which then rejoins empty.

## The checks in 0.3.0

| Data | Check | Repair |
|---|---|---|
| A metadata value | XXH3-64 of key and value, on every read | Another member's copy |
| etcd: a missing key, a wrong revision | Two members agree on every read and transaction | The member rejoins empty |
| etcd: a joining member's copy | Compared with two voters before it votes | Copied again; after two failures, from another leader |
| etcd: old revisions, log, snapshots, pages | Hashes of two other voters; CRC-32C; a walk of the trees | The member rejoins empty |
| SQLite: a missing key, an old page or log | Two tables of keys and revisions; `metadata.revision`, synced before any answer | None |
| A blob | XXH3-128 in its name; each update's digest at the merge | Another node's copy |
| `cache/`, `*.json` | A checksum in each file | Rewritten |

Data that no request reads is checked at the start and in the background:

| Data | Interval |
|---|---|
| Metadata | 4 s per 1,000 keys, from 15 s to 1 hour |
| etcd's log and pages | 333 times the check's CPU time, at least 15 s |
| Blobs | 1 s per MB and per 30 files, from 18 s (3 s on a single node) to 6 hours |

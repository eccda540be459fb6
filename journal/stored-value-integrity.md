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

## Rules and constants in 0.4.0

Every metadata value, blob and cache file has a checksum, which each read verifies. A second copy reveals missing keys
and old values: two etcd members must agree on every answer, SQLite keeps its keys in two tables, and a node keeps the checksum of each device record in memory. A corrupt blob is
copied from another node, and a corrupt etcd member rejoins empty. A damaged device table is rebuilt from the log, also on a
single node, which logs `device_table_damaged`. If that takes over 3 s, the node closes its device port meanwhile.

A voter checks the pages and records of its etcd database before each start from it, and whenever it gets the leader's
database, which happens if it lags behind the leader's log. That takes 8 s per million records.

If two databases have equally many witnesses, the first revision that differs decides: a member that lacks a write or a
deletion there, and has no change of its own, is the corrupt one. A verified database is never discarded only because it
is behind. A learner, a member that has crashed, and a copy with which no verified database agrees are.

Before a start, a voter also compares etcd's applied index with the last 2,000 entries of its log, because a wrong one
would make it skip or repeat writes. It compares etcd's two compaction revisions with each other and with its last
record, because etcd would raise its revision to one that is too high. A copy that has skipped revisions in that way
loses a tie.

If so many databases fail their checks that no cold start is possible, they are started after 20 s all the same, and are
then repaired one at a time. Such a database loses any tie.

etcd's record of a deletion has no checksum, so a transaction also writes its deleted ranges, with one, to the private
key `\x01deleted`. The check of the database refuses a deletion outside them.

Each SQLite commit also stores a checksum of all keys and revisions, which shows a database file that is older than its
log.

A blob is kept by the 2f + 1 nodes that follow its writer in the order of names, and by the f + 1 nodes that confirmed
the write. If one of those is removed, all voters keep it. A node is ready only when it has all its blobs,
which include the record log's batches and checkpoint, and its device table has caught up with the log.
A transfer times out once no further MiB has moved for 5 s plus the time of the whole blob at 2 MB/s.

A single node checks at each commit that SQLite's files still exist, and every 3 s that its blobs do. A voter whose etcd
log or database is deleted rejoins after its next check of these files.

Data that no request reads is checked at the start and in the background: metadata at least hourly, blobs at least every 6
hours, and 2,000 device records a second, with up to 10 minutes between passes. A node's `scrub_count` in `/v1/status` counts its finished checks of the metadata.

A copy and its source count as one witness until another voter has confirmed the copy (100 s per million keys). Until then
the copy's node is not ready, and a read or a transaction needs two verified databases, or all voters. If the third of
three voters fails meanwhile, the cluster answers 503:

| The third voter | The copy |
|---|---|
| Resumes, or restarts after SIGTERM | Is compared with its database |
| Restarts after a kill | Is compared after a cold start, because a rejoin would discard that database |
| Restarts with an empty, corrupt or full disk, or is excluded | Is accepted if it passes its own check and equals its source |

A voter is also unready if the last check of its member is over 10 s old, as after a pause.

A voter that starts empty renames `etcd/` to `etcd.previous/`, and deletes that only when its new copy is verified. If
etcd stops earlier, the previous directory comes back. `etcd/verified-db` is a hard link to the last verified database.

Limits:

- A corrupt disk counts toward the tolerated failures until it is repaired.
- While one of three voters is down, a second that finds damage in its files stops until the first returns. A key on
  which two members disagree cannot be read.
- A voter's own check misses three kinds of damage:
  - A flip that turns the deletion of one key into that of another, if a release before 0.3.1 made that deletion and
    etcd has not yet compacted it.
  - Records that a flip hides in a page that the running etcd rewrites before the next check, if they are older than the
    last compaction, or the last ones of a single transaction.
  - A small change of the applied index that the log does not contradict: near a quota alarm, a deletion by a release
    before 0.3.1 or two equal unconditional writes, or if the database or the log lacks the last two revisions.
- Such damage is served if no other voter has a database of its own to compare: each is unusable, excluded or replaced by
  a copy. That takes more than the tolerated failures.
- If an intact voter does answer, but the first revision that differs is compacted or has a change on each side, both
  databases are kept. The disputed keys cannot be read, and if the revisions differ, no write is confirmed, until another
  verified voter returns or an operator restores a backup.
- etcd's own bookkeeping is not compared, nor, above 150,000 keys, revisions older than about 20,000 writes. Damage in
  those revisions changes no answer. Neither does damage in a key's creation revision or write count, which can stay
  on two voters if one has copied it.
- A wrong compaction revision that is at most the last revision can stay unnoticed. etcd may then drop old revisions
  early.
- A single node cannot tell a complete old copy of its data directory from the current one.
- Metadata from a release without checksums gets them at the first start. Earlier damage stays undetected.
- A process that is paused while it writes the device table blocks its node for 2 s, and is then restarted.
- A node needs free space for a second table checkpoint. The blobs of one that failed midway stay until two later ones are written.
- Faults of memory and processors are not covered.

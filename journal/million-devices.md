# A million devices on three nodes

## Problem

With 1,000,000 devices, an idle cluster timed out on its own background work. On three separate 4-core VMs,
0.2.0 needed 658 s for `provision`, changed its leader twice meanwhile, and reached 3,129 MiB of PSS on a node.
All figures below are single runs on such VMs, whose speed varies by up to a factor of 2 and whose network
passes through tunnels that use their cores. The load is `bench fleet --attach`, which replays updates;
`tools/observe_node.py` samples each node every 5 s.

## What grew with the fleet

The causes are from the source of etcd 3.4.23.

| Work | Cause | Now |
|---|---|---|
| A scrub page; a backup's factory keys | A range locks the index up to its end, whatever its limit | Ranges end at the keys of sampled devices |
| `HashKV`, on all members at once | It visits every key, and its member applies no write meanwhile | One member at a time. Above 150,000 keys, a watch with previous values gives the recent history instead |
| A compaction every 30 s | It visits every key and sleeps 10 ms per 1,000, so with 3,000,000 keys it never ended | The leader's node requests one every 30 to 300 s, by the database's size |
| Assessing the devices' reports | One object per device, sorted on the event loop | Shared objects, and a sample of 50,000 |

Two calls still take longer with more devices, without holding a lock for that time: the compaction, and `Hash`
on a node's own member once per scrub. A prototype guessed each range's end from the previous page; its first
range in each prefix still covered all keys.

## The layout

A device had a key for its record, one for its ID and one for its factory key. The last two never change,
and only enrollments, operators and first boots read them.

| Layout | Keys | etcd's peak PSS, MiB | Node, MiB | `provision`, s |
|---|---|---|---|---|
| Three keys, 0.2.0, no load | 3,000,000 | 2,569 | 3,129 | 658 |
| No factory keys, with the fixes above, 280 contacts/s | 2,000,000 | 1,542 | 2,529 | |
| One key, and a page of hashes per enrollment, no load | 1,000,500 | 870 | 1,444 | About 265, from the first 600,000 |
| Also 2,000 devices per request, two requests at a time, two etcd threads | | | | 82 |

`rotate certificates` then took 74 s without a change of its own: nine restarts of 8 s, half of which etcd
needs to build its index. Of `provision`, 25 s are the parsing of the inventory; without Python's garbage
collector they were 21 s, which was not kept.

Not built: several records per key, because each contact would rewrite its neighbors and conflict with them;
and hash buckets for the IDs, because a batch would write as many buckets as it wrote keys. The pages cost
16 MB in each process that searches them. Existing keys are not converted, so an upgraded fleet keeps its memory.

## Latency at 280 contacts/s

Check-ins arrive in 41% of each round, at 680 a second, where the nodes use about three quarters of their cores.

| Variant | Rounds of 20 s | Check-in p99, s | Verdict p99, s |
|---|---|---|---|
| Two keys, one etcd thread, batch delay 0.45 s | 9 | 2.6 | 1.9 |
| One key, two threads, and one gateway at the start of each burst | 23 | 0.8 to 5.3 per round | 0.7 to 1.6 |
| Instead, both gateways and a delay of 0.2 s (other VMs) | 45 | 0.5 to 1.5 | 0.4 to 1.2 |
| A delay that adapts, from 0.1 to 0.45 s | 45 | 0.5 to 1.7 | 0.5 to 1.3 |
| The same with the final rule for the gateways; verified | 90 | 1.05 overall | 0.71 overall |

The two 45-round runs were meant to take 30 minutes. After 15, the leader counted the three quarters of the
fleet that had never checked in as absent, and made the rounds 81 s long. The benchmark now fixes the round length.
In the full run, the leader reached 2,237 MiB against a goal of 2,048: 1,047 for etcd, 619 for the controller and 321 for
the gateways. At 400 contacts/s, the p99 were 4.8 and 1.9 s.

## CPU with 40,000 devices

Three nodes on one 8-core VM, in ms per update. The runs at the planner's pace were concurrent. Those at 280
contacts/s were consecutive, and the same code varied from 6.2 to 8.8, so only the gateways' share is shown.

| Variant | Planner's pace | Gateways' share at 280 contacts/s |
|---|---|---|
| 0.2.0 | 35.4 | 58 to 61% |
| A low watermark: one wakeup per upload instead of one per packet | 31.5 | 53% |
| Also, one gateway gets all connections while the load is light | 26.0 | 49 to 52% |
| The same with one etcd thread | 25.5 | 49% |

A socket filter chooses the gateway, so no listening socket closes and no queued connection is reset. Its first two
rules were wrong. One concentrated the connections between a round's bursts. With the other, a gateway that had seen no
burst undid the decision of the saturated one twice a second.

The table overstates the final gain. On a quiet machine, in three concurrent pairs each, the cost is 0.92 times that of 0.2.0
both at the planner's pace and at 280 contacts/s; the goal was 0.7. The gateways fell by 29 and 17%, etcd and storage stayed equal, and the
controller rose. The final rule uses both gateways sooner and for a minute, and the benchmark's setup may trigger that for its first round.
The second etcd thread is the likely reason why an idle cluster now takes 0.089 cores instead of 0.075.

`bench round` gained nothing: 27.2 CPU seconds against 26.9, with a roofline of 6.7. Its uploads arrive at once, and both gateways
are saturated. Its contacts end as early as before, but the publication takes 1.0 s instead of 0.4, probably for the new optimizer.

Prototypes that were not adopted: `GOGC=300`, for its memory; rarer scrubs, which find damage later; and a delay for every batch.

## A hung gateway

With the socket filter, stopping the first gateway silenced its node. Without it, the kernel would still send that process half
of the connections, and a watchdog would need a timeout that a busy machine never reaches. The gateways now share one socket. The
first marks in shared memory that it has emptied the queue, and the others accept only if that mark is absent or stale.
It took four corrections:

| Fault | Evidence | Fix |
|---|---|---|
| A saturated gateway moved every connection into its own queue | `bench round` collected for 4.1 s instead of 2.8 | It takes 32, until the kernel's queue is half full |
| After a quiet moment, the mark looked stale | By reading | It must stay unchanged while a connection waits |
| Only the idle gateway paused between accepts | 60 to 75% of a core against 13 to 20% | No pauses while one is busy |
| A second `shutdown` fails, but marks the socket, and later connections inherit that | A node that had been slow closed most connections | `stop_listening` |

## Converting an upgraded fleet

The leader moves up to 4,096 index keys into a page per transaction. A search reads the keys before the pages, so it cannot miss
one that moves. After a rolling upgrade of 200,000 devices from 0.2.0, 400,014 keys became 200,114 in 74 s during repeated
enrollments, and every device kept its number. etcd's anonymous memory fell from 201 MiB to about 150, partly for `GOGC`. Its file
grew from 67 to 81 MiB and does not shrink, but new records reuse the pages. This was not run with 1,000,000 devices.

## Damage in a large store

Each answer needs two members, so one flip can change an answer only after a second member has copied it. A voter that gets the
leader's file now starts a scrub at once instead of within an hour. The walk of the trees skipped files above 128 MiB; it now checks
4,096 records between two commits. With the narrower history check forced on a small store, `tools.bit_flips` (45 flips, seed 77)
saw no wrong value. In one trial the flip hit a voter while another rejoined empty, and that one stayed at `catching up`.

The history check leaked: leaving `async for` on a gRPC stream kept its last response. One check retained 171 MiB, and 11 with `read`.

## Memory and the first check-ins

Latency by arrival time showed that a round's first half second set the p99: those check-ins wait for the publication.

| Change | Its own gain |
|---|---|
| Sums of 32 bits, widened before they could overflow | 62 MiB (computed) |
| Merge buffers of 24 MiB instead of 40 | Up to 32 MiB (computed); the kernel takes 7.6 ms per MiB instead of 6.4 |
| The state lives inside its checkpoint, and is copied only if a replica still reads that | No copy of 156 MiB, and no merge waits for it |
| `GOGC=40` instead of 60 | About 90 MiB of etcd's peak in the first ten minutes; roughly a tenth more CPU for etcd with 40,000 devices |
| A faster choice of moves, threads in the step, and a merge 1.5 s before the deadline | Together, from the seal to the publication: 1.35 to about 0.65 s |
| A checkpoint waits for the round's second half | Not measured alone |

Not kept: pauses in a long scan, which showed no gain at 400 contacts/s and would triple the age of the dashboard's totals; and
trimming the heap after a step, which frees 59 MiB but not at the step's own peak.

Three verified runs of 30 minutes at 280 contacts/s (`d21f002`, and twice `0bf781b`), each with a scrub, scans, checkpoints, a backup,
dashboard requests and scrapes. No node logged a warning, and the lease never moved. They precede the fixes for the leak and the pauses.

| Check-in p99, s | Verdict p99, s | Shed | Leader's PSS, MiB | Of which the leak | Others |
|---|---|---|---|---|---|
| 1.20 | 0.79 | 0 | 2,147 | 100 | 1,850 |
| 2.07 | 0.95 | 0.6% | 2,072 | 14 | 1,832 |
| 2.70 | 1.17 | 1.2% | 2,193 | 114 | 1,955 |

Both goals are missed. The load machine had four cores, which was a mistake: in the bursts it was 5 to 15% idle, and the nodes 35 to
60%. At 400 contacts/s, the check-in p99 rose from 2.4 to 15 s with it. With eight cores and the same nodes, 7 minutes at `528ab22` had
p99 of 1.004 and 0.93 s. The hosts also took up to 11% of a node's CPU time. Late rounds were slower, probably because downloads grow.

## Scaling out

`bench round --attach` with 50,000 updates at `0bf781b`, on 2-core VMs with three voters: 236, 252 and 265 updates/s on 3 nodes, and
655, 695 and 715 on 9. That is 2.76 times by medians, and 2.47 for the worst pairing.

## CPU with 40,000 devices, again

At the planner's pace, two concurrent pairs on a slow VM cost 0.89 and 0.90 times 0.2.0, with 719 and 745 MiB. At 280 contacts/s,
three alternating runs at `de21493` cost 5.2, 6.2 and 6.7 ms per update against 5.9, 6.2 and 6.4, with 799 to 824 MiB; the host was
busy in the worst. The goal of 0.7 is out of reach by tuning: at the planner's pace, the gateways are only 22% of the cost, etcd is
41%, and about a third is that of an idle cluster.

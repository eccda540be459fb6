# Where the time of the main job goes

**The run.** `scenarios/unscaled-fleet.toml` with `days = 0.04`: 40,000 real agents at 900 sites train the 65 MB model on 10 MB a day, through
the first hour, in which they reach the target. That is 57 versions and about 93,000 updates. Three 8-core nodes and 72 8-core hosts
with 576 shards, all virtual, with 2 ms between them, through tunnels that use their cores. Their speeds differ by up to 2 times. No fault was injected.
Only separate machines can answer this question: the agents' state alone needs about 1 TB.

**Method.** `tools.time_profile.shard` times each shard's phases, activities and requests, `tools/observe_node.py` samples each node's counters, and
`tools.time_profile.summarize` joins them. A phase's percentiles are over the 576 shards, from the first shard's start, summed over its repetitions.
The time starts when the fleet is enrolled, and excludes the audit (67 s on one node). One run for each table.

## At `9e23ef8f`

**420 s, against a limit of 93 s.** The limit is this code's mean CPU time on a shard (64 s), as if the work were spread perfectly and no request took any
time, plus the 57 merges (29 s), which no device can overlap. It takes the agents' CPU as given. With only their training and the evaluation, and
merges at the roofline of 0.1 s, it is 27 s. The network is no limit: a node sent 8 GB, which takes 20 s at its measured 400 MB/s.

| Phase | Half, s | 90%, s | Last, s | Then, until the next step | Shards' time up to the 90% | Why the last was last |
|---|---|---|---|---|---|---|
| Credentials and telemetry | 15 | 31 | 38 | | 3% computing, 97% waiting for the nodes and for others | It waited: 576 enrollment requests are served one at a time |
| First half of 56 rounds: check in, train | 126 | 176 | 255 | 7 s | 30% computing, 27% waiting for a gateway, 12% for the clock's reply, 31% for other shards | More work (1.4 times the mean number of devices) and slower machines: 59% computing, 25% gateways, 17% a late start |
| Second half of 57 rounds: upload | 29 | 35 | 50 | 42 s, of which 29 s merging | 4% computing, 63% gateways, 13% the clock, 20% other shards | It waited for a gateway (53%), or computed a late check-in's reports (30%) |
| 4 evaluations of 256 devices | 5 | 23 | 38 | 6 s | 24% computing, 8% gateways, 68% others | More work: only 256 shards have such a device. A slower machine |
| Output | 6 | 8 | 23 | | 80% computing | More work: 8 shards also record all versions |

The steps of different phases overlap by up to 30 s at the start, so the rows add up to more than the whole. Shards spent under 1% on disk.

| Request | Count | Median, s | Slowest 1%, s |
|---|---|---|---|
| Connection with TLS | 146,819 | 0.05 | 0.58 |
| Check-in | 138,329 | 0.24 | 0.93 |
| Upload | 90,323 | 0.27 | 0.76 |

The nodes were idle for 70 to 72% of their cores' time, computed or sent for 21 to 25%, lost 4 to 5% to their hosts, and waited 1% for their disks. Each sent
7 to 8 GB, at up to 283 MB/s. The gain was 12.6% at the end, and the audit found no violation and no gap.

**Reading.** The machines mostly waited, so the coordination comes first:

- A shard takes three devices at a time through three stages, and computes nothing while they wait for a gateway. Each round has two barriers.
- A request takes 0.25 s on nodes that are 70% idle, because a node has two gateways and paces their batches.
- Of an agent's 0.30 s for an update, the training is 0.10 s. Compressing and logging the update take 0.11 s, and the reported errors 0.08 s.

## At `188c2b23`: slower

This commit has the batch gateway with four processes a node, the record log, one window and one group for each round, and a faster merge kernel.
**It took 599 s, against a limit of 140 s** (77 s of CPU and 63 s of merges). The hosts were worse: they took 12 and 18% of two nodes' time, and the
unchanged training took 0.14 s instead of 0.10. So the run ranks no single change, but it found three faults of the design:

| Finding | Measurement | Change |
|---|---|---|
| 576 enrollments conflict in the change log, although none changes a device | 85 s until the last shard had its credentials | Shards read them without a change |
| Gateways compose the differences of a new version at the front of the burst | 35% of a gateway. Check-ins took 0.54 s, and 3.0 s at the p99 | [A kernel, and two waits fewer](check-in-burst.md) |
| A node that is slow under the burst closes its port, which loads the others | 12 such events, and one change of leader | None |

The gain was 11.9%, and the audit was clean. The lower gain was not explained, and did not recur.

## At `914f5f0d`

**362 s, against a limit of 120 s** (79 s of CPU and 41 s of merges), which is 3.0 times. The first run had 4.5 times its limit, and took 16% longer.
These hosts took under 3% of the nodes' time, but the training took 0.12 s. Three runs on different hosts do not separate a gain of that size from their noise.

| Phase | Half, s | 90%, s | Last, s | Then, until the next step | Shards' time up to the 90% | Why the last was last |
|---|---|---|---|---|---|---|
| Credentials and telemetry | 2 | 4 | 4 | | 29% computing, 71% waiting | A late reply (50%), and a slower machine |
| 54 rounds | 146 | 189 | 238 | 46 s, mostly merging | 34% computing, 40% waiting for a gateway, 3% for the clock's reply, 24% for other shards | More work (1.4 times the mean) and slower machines: 63% computing, 34% gateways |
| 4 rounds with an evaluation | 12 | 34 | 58 | 4 s | 29% computing, 14% gateways, 57% others | More work: 79% evaluating, which only 256 shards do |
| Output | 6 | 8 | 15 | | 78% computing | More work: 8 shards also record all versions |

| Request | Count | Median, s | Slowest 1%, s |
|---|---|---|---|
| Connection with TLS | 147,203 | 0.03 | 0.81 |
| Check-in | 138,634 | 0.41 | 1.59 |
| Upload | 88,914 | 0.24 | 1.26 |

The nodes were idle for 61 to 67%, computed or sent for 31 to 34%, and waited 2 to 3% for their disks. They sent 7 to 11 GB each. No node was slow, and the leader
did not change. The gain was 12.8%, and the audit found no violation and no gap.

**What stands in the way,** of the 242 s above the limit:

- **The burst at the gateways, about 80 s** of a shard's mean time. A round's 2,400 check-ins start at once, and they are slower than in the first run, in which
  they came in two groups. The nodes send 0.5 GB a round, and their peak rates add up to 0.49 GB/s, so the bytes alone take about 1 s of a round's 5.
  More nodes were not tried. A real fleet spreads these contacts over the round.
- **Uneven shards, about 140 s** from the median shard to the last. A shard trains 2.8 devices a round on average, the last one 1.4 times as many, and the
  machines differ. A device's state lives in its shard, so no other can take its work. The evaluations are 46 s of this, and could run while their shard waits.
- **The limit itself is high.** The training is 19 s of a shard's 79 s. The reported errors (22 s) and the update's compression and log (20 s) each cost more. The reports
  took 51 ms a check-in here, against 32 ms in the first run, although [they became cheaper](row-cost.md) in isolation. That is not explained.
  The merge took 0.70 s, against 0.50 s, so its faster kernel does not show at 1,600 updates of the inner shell.

## At `2a34b984`, with three nodes and with nine

This commit evaluates in a child process, and shares one fit between a report and a training. Both runs used the same hosts, which took 5 to 12% of the nodes' time.
**Three nodes took 492 s, against a limit of 135 s** (67 s of CPU and 68 s of merges). **Nine took 394 s, against 151 s** (84 s of merges): 3.6 and 2.6 times.
The CPU time omits the evaluating child. The aim of twice the limit is missed, and both runs are slower than the last one, whose hosts were better.

| Phase | Nodes | Half, s | 90%, s | Last, s | Then, until the next step | Shards' time up to the 90% | Why the last was last |
|---|---|---|---|---|---|---|---|
| 54 rounds | 3 | 227 | 281 | 351 | 81 s, mostly merging | 23% computing, 53% waiting for a gateway, 2% for the clock, 23% for other shards | 56% gateways; 1.4 times the mean work |
| | 9 | 154 | 197 | 248 | 94 s | 30% computing, 43% gateways, 2% the clock, 24% others | 61% computing, with 1.4 times the mean work; 37% gateways |
| 4 rounds with an evaluation | 3 | 18 | 22 | 25 | 6 s | 27% computing, 50% gateways, 23% others | 51% gateways |
| | 9 | 11 | 14 | 18 | 7 s | 32% computing, 38% gateways, 30% others | 66% computing |
| Output | Both | 7 | 9 | 27 | | 72% computing | More work: 8 shards also record all versions |

| Request: median, slowest 1%, s | 3 nodes | 9 nodes |
|---|---|---|
| Connection with TLS | 0.04, 0.48 | 0.03, 0.45 |
| Check-in | 0.59, 2.88 | 0.57, 1.94 |
| Upload | 0.28, 2.28 | 0.43, 1.27 |

The voters were idle for about 60%, and waited 1% for their disks. The six other nodes were idle for 78 to 85%. Only the run with nine was audited: it had no violation.

- **What gained:** the last shard's rounds with an evaluation take 18 to 25 s instead of 58, and the reports 13 s of a shard instead of 22.
- **The nodes' links decide the run with three.** Two of them peaked at 85 and 94 MB/s, where the earlier hosts reached about twice that. Nodes declared themselves slow
  13 times, and the leader lost its lease once. With nine, none did.
- **Nine nodes do not shorten a request,** although six are idle. Every batch still passes the voters' disks and etcd, and their merge takes 1.33 s instead of 1.05.
- A shard's 67 s are 21 s of training, 21 s of compression and its log, and 13 s of reports.

## At `883d6341`, beside `e6d7c404` on the same hosts

**271 s, against a limit of 92 s** (54 s of CPU and 38 s of merges), which is 2.9 times. The earlier commit took 357 s, so the run is 1.3 times faster, and the aim of twice the limit is missed.
Both have three nodes. The order was new, new, old, new, old, old, because my first run of the earlier commit used the later one's tool and failed at its start.

| Three runs each | `e6d7c404` | `883d6341` |
|---|---|---|
| Time, s | 357, 398, 346 | **271, 268, 306** |
| Limit, s | 106, 109, 108 | 92, 87, 94 |
| From a seal to its publication, s: median | 0.91, 0.82 and 1.36 (two leaders), 0.92 | 0.49, 0.44 and 0.49 (two leaders), 0.55 |
| Check-in, s: median; slowest 1% | 0.53, 0.49, 0.48; 5.7, 5.2, 2.0 | 0.41, 0.41, 0.66; 1.9, 1.8, 2.1 |
| Upload, s: median; slowest 1% | 0.23, 0.21, 0.24; 1.8, 1.4, 1.5 | 0.17, 0.17, 0.25; 1.4, 1.3, 1.4 |
| Share of the worst node's time that its host took, % | 16, 34, 21 | 9, 9, 26 |
| Times that a node declared itself slow | 1, 9, 2 | 0, 2, 2 |

The hosts took more time during the earlier commit's runs, so part of the difference is theirs. The slowest new run, on a worse host, was still faster than every old one. The first run:

| Phase | Half, s | 90%, s | Last, s | Then, until the next step | Shards' time up to the 90% | Why the last was last |
|---|---|---|---|---|---|---|
| Credentials and telemetry | 1 | 2 | 3 | | 25% computing, 75% waiting | A late start |
| 54 rounds | 119 | 141 | 187 | 50 s, mostly merging | 30% computing, 51% waiting for a gateway, 2% for the clock, 17% for other shards | More work (1.4 times the mean): 55% computing, 43% gateways |
| 4 rounds with an evaluation | 11 | 13 | 16 | 3 s | 26% computing, 55% gateways, 19% others | 56% computing, 43% gateways |
| Output | 6 | 10 | 14 | | 64% computing | Computing |

The nodes were idle for 60 to 69%, computed or sent for 24 to 30%, and waited under 1% for their disks. Only the third run was audited: no violation, and a gain of 12.6%.

Three changes came together. Only the first has a figure of its own in these runs:

- **The leader merges before the seal: about 18 s** of the sum of the merges. It had waited for one byte of payload for each parameter of the whole model, although the fast pace trains only
  the inner shell, which is a tenth of it. The threshold now follows the updates' shells. With more nodes, it also fetches early the shares that were too small for a partial sum in the
  last version; only a test has exercised that.
- [A small batch waits for the running ones](check-in-burst.md).
- [A shard trains while other check-ins wait, and prefetches its fits](simulator-speed.md).

More threads for the server step gained nothing: 0.51, 0.59 and 0.64 s with 3, 4 and 8 threads (one run each, on a busy machine). Its eigendecompositions take 0.17 s on three threads and on eight, also
in stacks, so the GIL is not the cause.

**What stands in the way,** of the 179 s above the limit: a shard waits 79 s for gateways, and the median shard 74 s for the last one. Each node sends 7 GB, and two of them never exceeded 90 MB/s,
so their bytes alone take 80 s, during which most shards have nothing to compute. The limit assumes that they overlap perfectly with the computation, which a round's order
(download, train, upload) forbids for a shard with under three devices.

## For 0.4.1

**The questions for separate machines.** The run of 600 devices on 32 cores is bound by its evaluations, and has no burst at the gateways, so it cannot say either:

1. Once contacts start between the windows, what does a round of 40,000 agents still wait for? One run, with a profile of the nodes.
2. Does the job take at most two thirds of the time of `e6d7c404` on the same hosts, with a clean audit and the same gain? Three alternating runs of each.

The earlier tables' 75 hosts are the smallest cluster that has the agents' memory with some slack, and keep the tables comparable.

### The profile

Two runs at `7e68e650`, on one set of hosts, whose leader lost 10 to 14% of its time. The first took **280 s**, with py-spy on the nodes for 40 s. The second took **215 s**, with an HAProxy on each shard host, so that the
tunnels carried large segments instead of the agents' 1,448 bytes. **That proxy suits only the test network, and no other run has it.** It cut a shard's wait for gateways from 67 to 29 s, and a check-in's p99 from 1.64 to 0.71 s.

They showed that a quarter of the rounds train all shells, and take twice as long. The sections above overlook those. The last shards computed for two thirds of their time once the links were no limit, which led to
[two training threads](simulator-real-size.md#threads). The GIL was also [the reason](version-latency.md#threads-waited-for-the-gil) why more threads had not sped up the server step.

### The result

**202 s against 333 s, which is 0.61 of the time, and 2.7 times the limit.** The aim of twice the limit is missed. Both commits ran in turn on a second set of hosts, starting with the later one. All runs use real training.

| Three runs each | `e6d7c404` | `0e7faa53` |
|---|---|---|
| Time, s | 333, 294, 366 | **215, 202, 188** |
| Its share of the run that followed | | 0.65, **0.69**, 0.51 |
| Limit, s: a shard's mean CPU time and the merges | 110, 97, 122 | 79, 76, 71 |
| Of that, the merges | 53, 39, 63 | 19, 17, 13 |
| The stricter limit, s: only the training, and merges of 0.1 s | 22, 22, 23 | 20, 20, 20 |
| From a seal to its publication, s: median | 0.93, 0.63, 1.36 and 0.80 (two nodes led) | 0.28, 0.25, 0.20 |
| Check-in, s: median; slowest 1% | 0.46, 0.40, 0.45; 1.9, 1.7, 2.2 | 0.36, 0.37, 0.36; 1.5, 1.4, 1.3 |
| Upload, s: median; slowest 1% | 0.20, 0.21, 0.18; 1.6, 1.5, 1.5 | 0.12, 0.12, 0.14; 1.1, 0.8, 0.8 |
| Connection with TLS, s: median; slowest 1% | 0.03; 0.41, 0.41, 0.42 | 0.03; 0.18, 0.15, 0.12 |
| Sent by the three nodes, GB | 27, 28, 29 | 21, 23, 22 |
| Share of the worst node's time that its host took, % | 8, 2, 9 | 10, 1, 9 |
| Times that a node declared itself slow | 1, 0, 4 | **1**, 0, 0 |
| The third run's audit, and its gain | No violation or gap, 12.69% | No violation or gap, 12.66% |

Neither limit has the evaluating processes. Only the third runs were audited. The first run of each, which for the later commit is the slowest:

| Phase | Commit | Half, s | 90%, s | Last, s | Then, until the next step | Shards' time up to the 90% | Why the last was last |
|---|---|---|---|---|---|---|---|
| Credentials and telemetry | `e6d7c404` | 2 | 4 | 4 | | 11% computing, 89% waiting | A late start: the nodes answer 576 requests for credentials |
| | `0e7faa53` | 3 | 6 | 7 | | 9% computing, 91% waiting | The same |
| 54 rounds | `e6d7c404` | 151 | 188 | 237 | 59 s, mostly merging | 26% computing, 49% waiting for a gateway, 3% for the clock, 23% for other shards | 1.4 times the mean work: 45% computing, 52% gateways |
| | `0e7faa53` | 90 | 114 | 163 | 28 s, of which 18 s merging | 31% computing, 39% gateways, 5% the clock, 24% others | 1.4 times the mean work: 54% computing, 40% gateways |
| 4 rounds with an evaluation | `e6d7c404` | 11 | 13 | 16 | 4 s | 28% computing, 47% gateways, 26% the clock and others | 52% computing, 46% gateways |
| | `0e7faa53` | 6 | 8 | 12 | 2 s | 32% computing, 43% gateways, 25% the clock and others | 60% computing, 38% gateways |
| Output | `e6d7c404` | 6 | 10 | 17 | | 69% computing | 8 shards also record the versions |
| | `0e7faa53` | 5 | 7 | 9 | | 80% computing | Computing |

The nodes were idle for 53 to 73% in all runs, and waited about 1% for their disks. A shard of the later commit also computes for 11 s between its rounds, which counts as waiting above.

The changes came together, and no run of this job separates them. Their own entries have each gain: [the downloads](download-queue.md), [the round trips](request-round-trips.md), [the merge](version-latency.md),
[the agent](update-cost.md) and [the simulator](simulator-real-size.md). `883d6341` had already taken 0.76 of the earlier commit's time, on other hosts.

**What stands in the way,** of the 116 s by which the third run exceeds its limit:

- **The links: a shard waits 46 s for gateways.** Downloads are 70% of the bytes, and the wire protocol fixes them and their segments. Each node needs 1.3 to 1.5 s for a round's packets, and no shard can train before its download.
- **The last shards: 64 s** from the median shard to the last, summed over the rounds. A device's state lives in its shard, and a third thread [loses to the GIL](simulator-real-size.md#threads).
- **A shard's CPU time has not fallen:** 58 s in both commits. The threads and unused prefetches probably cost what the agent saves; they were not separated.
- The start, the output and five scans of the fleet take about 18 s, in which nearly everything else waits.

The first two overlap with the 11 s that a shard computes between its rounds.

### 600 devices on 32 cores

`sparsefed simulate scenarios/unscaled-fleet.toml --set fleet.device_count=600 --set fleet.site_count=20 --set days=0.04`, in three alternating runs with clean audits:

| | `e6d7c404` | `ba0c2a90` |
|---|---|---|
| Time, s | 288, 238, 233 | 169, 162, 156 |
| CPU seconds | 6,202, 5,292, 5,160 | 4,360, 4,138, 3,948 |
| Gain, % | 14.2, 14.2, 13.9 | 14.2, 14.3, 14.2 |

**The medians' ratio is 0.68, so the aim of two thirds is missed narrowly.** The host delayed the first run. The CPU time alone needs 129 s on these cores, and about half of it is
[the evaluations](simulator-real-size.md), whose products are near the peak of BLAS. Untried: evaluating a device as soon as it has no contact left before the evaluation's time.

## Ten million devices

The question for separate machines was whether three 4-core nodes serve 3,000 contacts/s over a real network. [A sharded load generator has since answered it](separate-machines.md#the-record-log-on-separate-machines). These attempts did not, because one 8-core
load generator cannot offer them: a client's contact costs it over 2 ms, of which the TLS handshake is about half.

| Attempt | Result |
|---|---|
| 10,000,000 devices at `7f5b85f8` | Enrollment made 8,000 devices/s on idle cores, in a chain of round trips. Stopped. Requests then got 16,000 devices instead of 2,000 |
| 1,000,000 at `d0fd2e4e` | Two rounds at 2,900 contacts/s, with a p99 of 2 s. Then the saturated generator fell behind without bound. The gateways took 0.9 ms a contact |
| 10,000,000 at `a252fec4` | Enrolled in 620 s. The generator fell behind at once, and spent two thirds of its time in the kernel, with 108,000 sockets. The nodes were 80% idle. More ephemeral ports did not let it recover |
| That cluster without load | `status` 3.6 to 4.3 s; `backup` 36 s and 194 MiB; a killed voter ready after 6.4 and 5.2 s, and after 76 s with an empty disk |

[On one machine](../docs/performance.md#ten-million-devices), with 20 cores for the generator,
the nodes served that load at 1.4 ms a contact, against a roofline of 0.65. Three quarters of that are the gateways.

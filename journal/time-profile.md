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

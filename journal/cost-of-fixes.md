# What the fixes of 0.3.1 cost in speed

The coordinator needs 7% more CPU at 280 contacts/s, 14% more at the normal pace, and 29% more when idle. A full round
shows no change, but its runs vary too much to reveal one of that size. [The cost in gain](gain-after-fixes.md) has its own entry.

`38bd1e3` ran against 0.3.0 (`f437f18`), each with its own benchmark code. Later fixes are not included. The figures are medians
of 3 runs, with their range. Unless stated, the runs alternated on a 32-core AMD EPYC VM with Python 3.11, without a warm-up.
[Performance](../docs/performance.md) has the commands. Every run of `bench fleet` and `bench round` was verified.

| Benchmark | Figure | 0.3.0 | `38bd1e3` |
|---|---|---|---|
| `bench fleet`, 280 contacts/s | CPU ms per update | 5.79 (5.70 to 5.83) | **6.17** (6.02 to 6.43) |
| | Median acknowledgement, s | 0.19 (0.18 to 0.19) | 0.20 (0.19 to 0.20) |
| | Peak PSS, MiB | 788 (784 to 790) | **822** (806 to 829) |
| `bench fleet`, normal pace | Cores | 0.267 (0.260 to 0.271) | **0.304** (0.299 to 0.310) |
| `bench round` | Updates per second | 1,024 (774 to 1,284) | 1,189 (756 to 1,292) |
| | Coordinator CPU seconds | 36.4 (26.5 to 36.4) | 30.3 (27.0 to 39.1) |
| | Last verdict to publication, s | 0.94 (0.70 to 1.13) | 0.77 (0.73 to 1.15) |
| `bench device --tier 128` | Peak RSS, MB | 59.8 (59.5 to 59.9) | **60.8** (60.6 to 61.0) |
| | Flash writes per contact, MB | 0.31 | **1.20** (1.20 to 1.24) |
| | Download; upload, kB | 272; 6.3 | **298; 7.0** |
| | A forecast, s | 0.21 (0.18 to 0.25) | 0.20 (0.17 to 0.25) |

At the normal pace, both commits ran at the same time on two cores of a busy machine, and one run of 0.3.0 had no checkpoint.
The slowest round of each commit waited for the host's CPUs.

The next four scripts ran at the same time, beside a simulation, on 4 or 8 cores each and one disk. Except for `backup`,
a command ran three times in each run. Only the ranges of the idle cost do not overlap.

| Script | Figure | 0.3.0 | `38bd1e3` |
|---|---|---|---|
| `idle_cost.py` | Cores | 0.098 (0.098 to 0.108) | **0.126** (0.115 to 0.135) |
| `write_stall.py --repeat-count 1` | Worst of 3 kills, s | 0.81 (0.67 to 0.93) | 0.78 (0.75 to 0.93) |
| | Worst of 3 pauses, s | 0.73 (0.68 to 0.85) | 0.80 (0.59 to 1.17) |
| `time_fleet_changes.py --device-counts 40000` | `status`, s | 0.7 (0.5 to 0.9) | 1.0 (0.6 to 1.2) |
| | `configure --site`, s | 1.8 (1.4 to 2.0) | 2.4 (1.5 to 2.8) |
| | `replace-model`, s | 3.3 (2.4 to 4.0) | 3.7 (2.6 to 4.2) |
| `time_backup.py`, with one round | `backup` after the round, s | 3.6 (3.4 to 4.1) | 4.0 (3.4 to 4.3) |
| | `restore`, s | 6.4 (6.0 to 7.7) | 7.2 (5.4 to 8.0) |

`time_credentials.py 40000` alternated on the idle VM. The other commands' ranges overlap.

| Command | 0.3.0, s | `c1792f1`, s |
|---|---|---|
| A repeated `provision` | 2.4 (2.3 to 2.6) | **7.4** (5.5 to 8.4) |
| `rotate certificates` | 17.6 (17.5 to 18.3) | **21.4** (21.4 to 23.3) |

## Where the cost is

No fix was measured by itself. When idle, the member processes add 0.012 cores, storage 0.005, the controllers 0.004 and etcd 0.002.
The likely causes are the periodic checks for [hung processes](bugs/hung-process.md),
[etcd's voters](bugs/etcd-voters-differ-from-membership.md) and [database copies](bugs/source-and-copy-confirm-a-read.md).
In a minute at 280 contacts/s, the gateways add 3.1 CPU seconds and etcd 2.1. The flash writes agree with the known cost of
[the exact residual](bugs/rounded-changes.md).

## Fewer updates under heavy loss

In `scenarios/retry-storm.toml`, 40% of the responses are lost, and the budget is 40,000 bytes a day. `749a61f` applied 948
updates and gained 9.7%, against the published 2,159 and 10.4% of 0.3.0: **56% fewer** updates, in one run each. The likely cause is
[the charge for a timeout](bugs/bytes-after-a-close.md), which was not measured by itself.

`dense-downlink` had 125 refusals over budget instead of 6, and 3 aborted rounds instead of none. It gained 13.6% instead of 13.3%.

## A simulated day at real size

[The scenario of 24 devices](simulator-speed.md#real-size-on-32-cores) alternated on the idle VM. No run had a violation.

| Figure | 0.3.0 | `aafdc07` |
|---|---|---|
| Wall time, s | 192 (186 to 193) | **199** (196 to 209) |
| CPU, s | 963 (945 to 980) | 984 (978 to 1,018) |
| Applied updates | 883 (878 to 887) | 880 (878 to 880) |
| Gain, % | 9.9 to 10.0 | 9.9 to 10.0 |
| Mean wire bytes per device-day, MB | 1.79 | **1.24** |

The cause of the fewer bytes was not isolated.

## Not measured again

| Figures | Why |
|---|---|
| A million devices, 9 nodes, slow nodes and the fleet on 1,000 machines | They need separate machines |
| Flower, the roofline, `bench soak`, partitions, lease takeover and restarts, commands with 1,000,000 devices, and the learning and surge figures | No time |

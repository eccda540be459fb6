# The cost of an idle cluster

## Problem

Three idle nodes used 0.4 cores, and 0.5 once every read needed two members. At the planner's pace that
was more than all contacts together. Nearly all of it was polling: about 130 etcd calls a second.

## Steps

`experiments/cluster/idle_cost.py`, no devices, one run of 30 or 45 s per row, on 8 cores of a machine with
a load average of 60 to 120. Each row adds one change to the row above.

| Change | Cores | Gain |
|---|---|---|
| Before | 0.508 | |
| Watches for the lease, the round, the membership and the secrets; a renewal every 1 s, without a read | 0.305 | 0.203 |
| Scrubs and repair at least 15 s apart, not 2 to 3 s; a watch starts a repair earlier | 0.247 | 0.058 |
| A healthy member checks only itself, every 1 s | 0.186 | 0.061 |
| etcd's heartbeat every 100 ms, not 50, and its database commit every 2 s, not 0.1 | 0.167 | 0.019 |
| A timer slack of 1 ms for etcd | 0.147 | 0.020 |
| That check every 3 s while nothing but the lease is written | 0.122 to 0.128 | 0.022 |
| gRPC's older transport, without bandwidth probes | 0.110 | 0.012 |

Three later runs of 60 s, with the health probes of slow nodes, gave 0.133, 0.101 and 0.108. The goal was 0.1.

A watch only wakes a loop, which then reads through the checksums and two members as before. A silent
watch costs time: at most 11 s for the round, whose deadline has its own timer, and 30 s otherwise.

With 40,000 devices, the scrubs added 0.087 cores, three times the estimate. The metadata is now compared
every 320 s instead of 80, and etcd's log gets 0.3% of a core instead of 1%. That lengthens the time for
which a corrupt disk can go unnoticed, but no check is gone, and every read is still verified.

## Three etcd members without clients

| Heartbeat, election timeout | Commit interval | Timer slack | Cores |
|---|---|---|---|
| 50 ms, 500 ms | 0.1 s | 0.05 ms | 0.053 |
| 100 ms, 500 ms | 0.1 s | 0.05 ms | 0.044 |
| 100 ms, 500 ms | 2 s | 0.05 ms | 0.031 |
| 100 ms, 500 ms (chosen) | 2 s | 1 ms | 0.023 |
| 200 ms, 1,000 ms (slower failover) | 2 s | 0.05 ms | 0.025 |

## gRPC's threads

We expected etcd to be the floor. Per thread, the largest item was gRPC's pool in the clients: 0.054 of
0.132 cores, in 1,370 wakeups a second. A thread that has run a task then waits with a growing timeout, so
an isolated call pays for dozens of wakeups. Client CPU in ms per call:

| Client | 1 call/s | 20 calls/s | Saturated | 2 MB response |
|---|---|---|---|---|
| grpcio 1.86 | 4.2 | 2.0 | 1.4 | 8.1 |
| Without deadlines | 4.3 | 2.1 | 1.4 | 8.5 |
| Without bandwidth probes | 2.8 | 2.0 | 1.4 | 9.9 |
| With the older transport | 2.6 | 1.3 | 1.0 | 4.7 |
| The last two together (chosen) | 1.8 | 1.2 | 1.0 | 5.4 |
| grpclib 0.4.9, pure Python (another run) | 2.4 | 2.4 | 2.0 | 10.2 |

A process with one unused channel still takes 0.0013 cores, and a cluster has 12 to 15 such processes.
grpclib would remove that, but costs twice as much under load, and its keepalive options are private.

## Failover

One run each, at the same time as the previous release:

| Seconds | Before | Now |
|---|---|---|
| Until another node has the lease, 4 kills and 4 pauses | 2.7 to 3.8 | 2.1 to 3.2 |
| `write_stall.py`, 9 kills: median, worst | 0.59, 0.73 | 0.16, 0.86 |
| The same, 9 pauses | 0.84, 0.87 | 0.75, 1.09 |

A node that loses its quorum notices up to 0.5 s later under load, and up to 2.5 s later while idle.

## The results of 0.3.1

| Measurement | Result | Command |
|---|---|---|
| Three idle nodes with one gateway each, without devices | 0.126 cores at `38bd1e3`, against 0.098 with 0.3.0: medians of 3 alternating runs, on 4 cores of a busy machine | `python experiments/cluster/idle_cost.py` |
| A real cluster with 100 devices and 15,000 parameters | 720 MiB of RSS at version 4,096 and at 20,480, in one run at `414d4ea` | `sparsefed bench soak` |

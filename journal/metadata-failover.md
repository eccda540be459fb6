# Routing around a failed etcd member

## Problem

An acknowledgement must take at most 2 s while any node is killed or paused. A paused member neither
answers nor closes its connections. A follower forwards a proposal to a failed leader and never
reports the loss, so the call waits for etcd's own timeout of 6 s. A transaction must not be sent
twice, because the first one may still commit.

## Options

`experiments/cluster/write_stall.py` runs a read-then-write loop against each member, fails each node
in turn and reports the longest stall per fault. Nine faults per cell, 500 ms election timeout, on a
32-core VM at a load average of about 150:

| Giving up on a write | Kill: median, worst | Pause: median, worst |
|---|---|---|
| After 5 s | 0.63, 5.03 s | 0.60, 5.30 s |
| After 1 s | 0.63, 1.03 s | 0.78, 1.31 s |
| When a probe finds a new term or another member (chosen) | 0.52, 0.67 s | 0.77, 0.94 s |

An earlier run of the chosen design, with 12 faults per cell, had worst cases of 0.97 and 1.10 s. So
its gain over a 1 s timeout is within the spread of election times. It was chosen because it does
not also fail every write when the disks are slow: without a failover it waits for 10 s.

Reads are hedged in all three rows: every 250 ms, or at once after an error, the next member is
asked. The member that answers first becomes the preferred one, also for writes.

## What failed

- Each hedged attempt had its own 2 s timeout, so a read without a quorum failed only after 4 s.
  One deadline now covers all attempts.
- We assumed that a linearizable read is one. A review found etcd issue 20418: after a pause, a
  member can answer from stale state, and the releases in Debian are affected. Hedging sends reads to
  exactly such members. A stale list of segments after the seal would leave an acknowledged update
  out of the merge. We did not reproduce it. The client now rejects any response below the highest
  revision that it had seen when the read began. Whoever reads the segments has seen the seal, so
  that is enough.

## The results of 0.2.0

Three nodes on one busy machine, recorded at `d9c85936`. The commands are in `experiments/cluster/`.

| Measurement | Result | Command |
|---|---|---|
| Longest stall of metadata writes when a node is killed (9 faults) | Median 0.16 s, worst 0.86 s. Another run of 3 faults: 0.71 s, 0.81 s | `write_stall.py --repeat-count 3` |
| The same, paused | Median 0.75 s, worst 1.09 s. The other run: 1.06 s, 1.27 s | The same |
| With a voter dead, from SIGTERM of another until both are ready (4 runs) | 2.4 to 3.3 s | |
| The same, from SIGKILL of its etcd | 0.4 to 0.5 s | |
| etcd 3.5.16, until ready after a partition of 30 s | 6.4 to 8.2 s | `partition_recovery.py` |

# etcd's versions and its quota

Timings are from a busy 32-core machine (load average 30 to 150).

## Stalls after a partition

etcd 3.5 before 3.5.37 and 3.6 before 3.6.18 do not apply their timeouts to peer connections, so a
member waits for TCP's next retransmission. Debian 13 has 3.5.16, so refusing those releases would leave
it without a package.

`experiments/cluster/partition_recovery.py` drops one node's packets for 30 s, for each node in turn:

| etcd 3.5.16 | All nodes ready after the partition's end |
|---|---|
| As it is | 25.5, 25.0, 25.0 s |
| Restarted from its stop record, 2 s after its peers are reachable again | 8.2, 6.4, 6.4 s |

Releases with the timeouts are not restarted, because a member with a large database starts slowly.

## A member whose name does not resolve

A joining etcd compares each existing member's URL with each configured one, and resolves both names
whenever the texts differ, with retries for 30 s. No order of the members avoids that comparison. The
joining node therefore removes such a member first. The failure may be in its own resolver, so it does
this only if f + 1 voters remain, as during f ordinary rejoins. A clean restart no longer joins at all.

## 3.6

No build was available: Debian's suites ended at 3.5.30, and conda-forge at 3.4.16. The support rests on
the source of 3.6.18: it has every option that we pass, the same log records, and still writes snapshot
files. A comment there announces their removal in 3.7, and `etcd/log.py` reads them, so 3.7 stays refused.
3.6.5 is the minimum, because earlier releases can fail to replay a promotion, or corrupt data when a
snapshot arrives during a defragmentation.

For 0.3.0, 3.6.18 was built from its tag with Debian's Go libraries, without the gRPC proxy. Reading the
source had missed two faults:

- A 3.6 member in a 3.4 cluster makes the others panic. The node now compares its series with the cluster's
  before every start: from a peer when it joins, and otherwise from its own database, because a cold start has no peer.
- With a damaged `consistent_index`, 3.4 answers with old data, which the comparison finds. 3.6 never opens
  its client port. A timeout would also hit a large database that starts slowly, so the index is compared with the log.

A rolling upgrade from 3.4.23 through 3.5.30 to 3.6.18 kept every version.

## The quota

At its quota etcd raises an alarm that refuses writes and survives restarts, while reads succeed.

| Option | Result |
|---|---|
| Disable the quota | Leaves a stored alarm in place, and lets the database grow until the disk is full. Not built |
| Compact, and defragment only if `dbSizeInUse` has fallen | Recovered three times in the test and then never: etcd computes that value when a transaction begins, and under the alarm nothing is written |
| Compact and defragment once per revision; disarm if the file is below 90% of the quota | Chosen |

A member disarms the alarms of all members, because the one that raised an alarm may be gone.

## What a node does in 0.3.0

| etcd's behavior | What the node does |
|---|---|
| Before the recommended releases, 3.5 and 3.6 stall after a partition | Restarts it 4 election timeouts after its peers are reachable again |
| It can neither skip a series nor return to an earlier one | Exits, names the series to install, and keeps its data |
| A joining member retries another's unresolvable host name for 30 s | Removes that member first, if enough voters remain. It rejoins when it returns |

# The standby and the lease

This continues [takeover.md](takeover.md). A failed leader delayed the next version by 5.6 to 7.2 s at real size: 3 s for the lease, and
then a checkpoint, a replay and a merge. The aim was 2 s, without any change of leader on saturated links or an overloaded machine.

## Who publishes

| Design | Result |
|---|---|
| A standby, and a lease of 0.9 s | Not built. On saturated links, even 3 s moved the lease once or twice in 90 s. Within a second, a pause and an overload look the same |
| The same, but short only while the leader's node is silent to probes | Not built. A checkpoint that fills only the leader's link looks like that |
| **A standby that seals and publishes without the lease** | Both steps are compare-and-swap transactions, so a wrong guess costs a merge, and no change of leader |

The lease therefore stayed at 3 s, and now grows with the gaps between renewals, the contender's own latency and saturation. Before, the time
without a quorum counted too, so the contenders raced a healthy holder after each stall. A slow leader keeps it for 8 s, because a single
anomaly lasts about 6 s, and one moved the lease in a run on separate machines without a fault.

The standby's timeout is 0.3 s plus 1.5 times the median of the step's last three delays. It lists the segments 1.5 s before the deadline, so
that its merge overlaps etcd's election. It leaves a round with under half of its cohort to the leader, which might raise the quorum first.

## What it costs

CPU seconds per real-size version of 5,000 updates, beside the server step of about 0.7:

| The standby gets the sum by | CPU seconds |
|---|---|
| Merging the segments again | 1.0 (trained) to 1.9 (generated), plus reading them |
| **The leader's file of 56 MB, checked against the version's digests** | 0.3 to 0.4 on a busy machine, plus its TLS transfer, which was not measured |
| The leader's whole state, without a step | Not built: 150 MB in each round |

Below 3 bytes of segments per parameter, the merge is cheaper. Checkpoints no longer follow the round's length, which at real size and
rounds of 20 s leaves one in three versions instead of one in each. That gain was not measured. A simulated clock waits for the leader, so
simulations and `bench round` have no standby, and their CPU figures do not include one.

## Results

`experiments/cluster/fault_timeline.py` at `128ac4b`: three nodes with two gateways each, and four load processes, on 13 to 15 cores of one VM.
The failed node led etcd too. The times to the version are from the deadline. Without a fault, the real-size step alone takes 0.4 to 0.5 s.

| Load | Fault | Version, s | p99 of the next 10 s |
|---|---|---|---|
| Real size, 15,000 devices, 500 contacts/s, rounds of 10 s | Paused 0.05 s before the deadline | 1.54, 1.58, 1.98 | 1.57, 1.57, 1.56 |
| The same | Killed 0.1 s after it, during the merge | 2.19, 1.65, 1.85 | 1.55, 1.65, 1.59 |
| 1,625,000 parameters, 200,000 devices, 1,000 contacts/s, rounds of 9 s | Paused at the peak | 0.24, 0.33, 0.41 | 11.2, 6.3, 13.6 |
| The same | Killed at the peak | 0.29, 0.22, 0.28 | 9.4, 7.3, 3.3 |

Every sum was exact. The standby started after 0.55 to 0.9 s, and then needed 0.7 to 1.4 s for the merge and the step.

**The p99 of 1 s is missed.** At real size, the slowest requests are the check-ins that wait for the version. Three of those six runs also shed
9 to 13% of their contacts, and they were the three latest versions. Only a standby that merges during the round would be faster, for a second merge each round.

At 1,000 contacts/s, the peak is 2,400 check-ins and as many uploads a second, and the median was 0.5 to 0.7 s before the fault. Afterwards, nearly all
contacts hedged, and 19 to 44% were shed. Two causes fit, and no run has separated them:

- A gateway starts no handshake while 640 requests wait. Four gateways at 0.55 s therefore serve 4,650 requests a second, just below the peak.
  A device cannot tell that queue from a paused node, so it hedges, and after 1.2 s it retries.
- Each hedge costs the load generator another handshake, and its own lateness counts as latency. The best run was one of two in which
  the host did not take the VM's cores away.

With `--gateway-count 4 --process-count 14` on 32 idle cores (`914f5f0d`, alternating), the p99 was 1.00, 1.15 and 1.82 s after a kill, and 1.65, 1.20 and 1.51 s
after a pause. At most 0.02% were shed, and the version came 0.21 to 0.31 s after its deadline. That changed both suspects at once, so they are still not separated.

## Shorter batches while a voter is silent

A device that meets a paused node loses 0.3 s before its hedge, and then waited up to 0.45 s for a batch. For 15 s after a voter stops answering its probes, batches now wait
at most 0.15 s. The first trigger was a slow read in the gateway itself. It missed a pause, probably because no read was in progress during the election.

The load generator had two faults of its own. It sent all devices of a dead node to one survivor, and a device that reconnected went to the next node instead of the one
that had answered. So the p99 before and after are not comparable. At 1,000 contacts/s, with a paused leader:

| Three runs each | p99 of the next 10 s | Median of all requests in them, s |
|---|---|---|
| `b3cb077e`, rounds of 9 s | 1.42, 1.52, 1.40 | 0.38, 0.38, 0.34 |
| The first trigger and longer pauses between polls, with the same faults of the generator | 1.46, 1.43, 1.39 | 0.39, 0.26, 0.27 |
| `e51f715`, rounds of 13 s | 1.05, 1.08, 1.39 | 0.22, 0.23, 0.24 |
| The same, killed | 1.10, 1.41, 1.07 | 0.18, 0.23, 0.19 |

The second row shed 2.8% of its contacts, against at most 0.3% in the first. That is not explained. In rounds of 9 s the node resumes at the next peak, which the last rows do not test. They shed none.

**What stands in the way** is etcd's election. Requests that started in the first 0.3 s took 0.6 to 1.2 s (medians), and those after the first second 0.2 s, or 0.5 s with a hedge.
A lower `election_timeout_seconds` was not tried, because a stall of the disk or the host would then change the leader.

The standby now starts its merge after two thirds of its timeout. By the delays above, that should publish a real-size version about 0.3 s earlier. It was not measured.

## Rules and constants in 0.4.0

The leader names a standby in its lease. That node holds the master weights too, and as much memory. It applies each version, for a large
one from the leader's sum. If a seal or a publication takes 0.3 s longer than 1.5 times its usual delay, the standby,
which starts to merge a little earlier, does it without the lease and logs `version_overdue`. Aborts and rollbacks wait for a leader. A simulated clock waits for the leader, and has no standby.

The lease is renewed every second. The standby takes it after 3 s without a renewal, and other nodes after 3.6 s. That time grows with the recent gaps between renewals,
with the contender's own latency, and on saturated links or slow disks. Time without a quorum does not count.

The lease only avoids duplicated work. Every state change is a compare-and-swap, so two leaders or a paused gateway
cannot give a wrong result. A leader whose step fails throughout 10 renewals logs `leader_makes_no_progress` and releases
the lease.

The standby holds the master weights too, so it needs as much memory as the leader. If a version is overdue, it publishes that version and logs
`version_overdue`. It takes the lease after about 3 s without a renewal. Aborts and rollbacks wait for a leader.

A leader whose steps keep failing logs `leader_makes_no_progress` and releases it.

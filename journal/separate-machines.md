# Runs on separate machines

All machines were virtual, on AMD EPYC hosts, and their traffic went through encrypted tunnels that
use the machines' own cores. Round trips were 2 to 3 ms. Processor speed varies by up to 2x between
machines.

## 10 hosts (commit e9899aa)

Three 2-core nodes and seven shards: 280 devices, 65,000 parameters, 12 simulated days, in 365 s. Under
that load: power loss on one node, on all three twice (unsynced writes dropped), four partitions (two
of them in one direction), and one machine destroyed and replaced by an empty one. 506 versions and
21,833 applied updates; none lost or doubled.

The audit of that commit reported one P2 violation: 703 bytes charged beyond the distinct transfers.
That is the difference between the upload limits of three shells and of two. A lost reply had assigned
three, and its repeat only two, because of the wire limit. The charge was made once, so the checker was
wrong; the same case had appeared in a local run and was corrected in 6916ecd. The corrected checker
finds no violation in the same history.

With a silently dead node, rounds took about 10 s instead of 0.7 s. The likely cause is that a third of
the simulated devices first wait for its connection timeout, and the simulated clock waits for them.

## 100 hosts (commit 195f63e)

Three 4-core nodes and 97 shards: 4,000 devices, one day. A partition, a power loss and three leader
kills within 2 ms of the seal. 24 versions, 25,198 updates, no violation. Only one kill was intended:
each node armed its own trigger, so each new leader was killed in turn.

## 1,000 hosts (commit 8710a48)

Three 8-core nodes with 5 gateways each, and 997 one-core shards with 40 agents each:
`scenarios/full-fleet.toml` with seed 103. It cost 379 core-hours, half of that for starting the
machines. Training took 5 minutes.

| Event | Effect |
|---|---|
| Undisturbed round of about 6,200 updates | 7 to 10 s |
| Leader killed 2 ms after sealing 6,241 updates | Another node led after 4 s and published them after 21 s |
| Leader partitioned from the other nodes, for about 30 s | 57 s between two versions; the shards could still reach the old leader |
| Power loss on a follower | 16 s between two versions |

24 versions with at least 5,499 updates each, 145,880 updates applied, no violation and no gap in the
merged audit, which took 32 s. The roll-forward took 17 s, probably for the replay of earlier versions
([merge-kernel](merge-kernel.md#small-models)).

## 3 against 9 nodes

`bench round --attach` with 12,000 real-size updates, 4-core nodes with 3 gateways each, 3 voters, and
11 load machines. Updates per second, and the seconds from the last acknowledgement to the version:

| Code | 3 nodes | 9 nodes |
|---|---|---|
| Reads and additions alternate | 590 (2.1 s) | 513 (12.9 s) |
| Prefetch two groups, 3 merge threads, kernel compiled at start | 519 (2.4 s) | 638 (9.6 s) |
| And at most 12 concurrent reads | 542 (1.9 s), 580 (0.9 s) | 858 (4.6 s), 932 (4.0 s), 630 (9.1 s) |

Collecting scales: 9 to 10 s against 20 s. The one leader must still pull 1 GB of segments, two thirds
of them from other nodes, and that tail takes most of the gain back. The guess behind the last row was
that up to 128 concurrent reads queued until they were hedged. Two of three runs improved, so it is at
best part of the cause. The target of 2.4x is missed: 1.5x by medians. Next: let each node add up its
own segments and send the leader one compressed partial sum, and stop sending devices to the leader.

A first attempt with 12 load machines gave each of them a single tier, and was discarded.

## 3 against 9 nodes, with partial sums

[Partial sums](partial-sums.md) removed the leader's fetch. 4-core nodes, 3 voters, 14 load machines.
Single runs, in updates per second, on several commits before `d4d2bde`. "Balanced" is least
connections, in a patched load generator or through `deploy/haproxy.cfg` on each load machine.

| Updates | Contacts per load machine | Gateways | Choice of node | 3 nodes | 9 nodes |
|---|---|---|---|---|---|
| 12,000 | 128 | 3 | Random | 638 | 1,081 |
| 12,000 | 128 | 3 | Balanced | 679 | 993 and 1,095, with one machine at half speed |
| 12,000 | 320 | 3 | Balanced | | 1,407 |
| 36,000 | 320 | 3 | Balanced | 728 | 1,704 |
| 36,000 | 320 | 2 | Balanced | | 1,899 (not verified) |
| 36,000 | 640 | 2 | Random | | 1,686 (not verified) |
| 36,000 | 640 | 2 | Balanced | | 1,518, after a peer's timeout |
| 36,000 | 320 | 2 | HAProxy | 884 | 1,394, after a peer's timeout |
| 36,000 | 576 | 2 | Random | | 1,637 |
| 18,000 | 400 | 2 | Random | | 1,590 |
| The same, with 4 threads for etcd and gateways at a lower priority | | | | | 1,400 |

The two unverified runs reported a failure. The script restarted the nodes on a timer, while the first
shard was still computing its reference sum; with a barrier instead, every run was verified.

Why collecting had scaled only 2.2 times:

- **Too few contacts in progress.** A contact waits for four batches, and a call to etcd took 0.15 to
  0.35 s under load. With 128 contacts per load machine, 9 nodes were waiting, not computing.
- **The slowest node.** Devices choose at random, so every node gets the same load. A voter spends 0.35
  cores on etcd and a merging node 0.4, and every third node of the ring includes a voter. In one run
  the voters finished after 10 s and the others after 8.4 s.
- **Not the links or the load machines.** Raw TCP gave 400 to 600 MB/s per node against the 250 that a
  node sends, and the load machines were half idle.

The final runs (`d4d2bde`, random choice, 320 contacts) were 698, 769 and 661 against 1,742, 1,677 and
1,520 with 36,000 updates: 2.40 by medians, which meets the target without a margin. With 12,000 they
were 667, 716 and 623 against 1,258, 1,276 and 1,259: 1.89, which misses it. The larger round was chosen
after the exploratory runs, because it is less dominated by the time after the seal.

One run aborted with 23,999 of 24,000 updates. The benchmark's device that stages version 1 had been
given to another shard, which reused its sequence number. The benchmark now reads it from the cluster.

## The unscaled fleet: a rehearsal on 10 hosts

`scenarios/unscaled-fleet.toml` with 280 devices and seed 41, at `bf58173`, which has the recipe of 0.2.0. Three 2-core
nodes, and seven 1-core shards with 40 devices each, as in the full run. No node fault was injected.

| | Per shard | For 1,000 shards (computed) |
|---|---|---|
| Time for 4 simulated hours | 582 s, of which 335 s CPU (shard 0) | At least as long: a merge has 100 times the updates |
| Memory, a third into the run | 1.1 to 1.6 GB | |
| History | 22 MB of payloads, 0.1 MB of events | 22 GB |

76 versions, 3,579 updates, no violation; the tiers gained 8.5, 6.6 and 7.4%. The histories were copied to one node, whose
report took 13 s. The full run's audit is therefore at most about 45 CPU minutes on one host with 32 GB of disk, so I built no
distributed audit. A linear fingerprint of each payload would shrink the histories, but needs a second kind of version digest.

Each attached shard used to enroll its own devices. A cohort is a range of ranks, so 2,000 devices would have kept 50 of
1,000 hosts busy (by reading). Shard 0 now enrolls the whole fleet in a random order.

## The unscaled fleet: three more rehearsals

The estimate above was wrong in one respect: 45 CPU minutes on one host keep 1,000 others waiting. Hence the
[audit in parts](audit.md#on-several-hosts).

| Rehearsal | Faults | Result |
|---|---|---|
| 10 hosts, 280 devices, 4 hours | Leader killed in a merge, leader partitioned, power loss on all nodes | 755 s, 174 versions, 5,705 updates, no violation. At most 1.7 GB per shard |
| 991 shard processes on 10 hosts, 9 nodes, 40,000 devices, 162,500 parameters, noise instead of training; 16 versions | Leader killed in a merge | 2.4 s per round of 1,600 updates |
| 100 hosts, 3,880 devices, and 900 idle participants of the clock | The three faults on the leader, and a destroyed host. After version 71 all shards but one were killed, to limit the cost | 6 s per round of 500 updates. No violation; 69 of 71 sums were verified, with the destroyed host's history from a neighbor's copy |

- **Uneven shards.** A window lasts as long as its busiest shard. Devices are now dealt to the shards in the order of
  their ranks. I did not measure this change by itself.
- **Credentials.** Shard 0 enrolled 40,000 devices in 6 s. Then all shards asked the first node for their credentials,
  timed out and asked the next, for 80 s. Each now starts at another node. In the full run it still took about a minute.
- **Reconnections.** After a failover, 1,000 TLS handshakes at once cost the new leader its lease. A fixed delay of 2 s
  kept the shards in lockstep, so the delay is now random.

## The unscaled fleet on 1,000 hosts (commit cf519d4)

`scenarios/unscaled-fleet.toml`, with three 8-core nodes of 4 gateways and 997 one-core shards. One run, with real
training. It cost 646 core-hours, 176 of them for starting the machines.

| Event | Effect |
|---|---|
| Leader killed 9 ms after sealing 1,607 updates on version 20 | Another node led after 2.6 s and published them after 15.6 s |
| A follower partitioned from the other nodes, planned for 15 s | It was isolated for 9 s by its log. Rounds took 10 to 14 s |
| Power loss on the leader after version 47, with a restart 4 minutes later | The next version came after 30 s |
| `configure --round-seconds 480 --cohort-size 1000` before version 75, on day 0.052 | Not planned; see below. The next three versions had 6,299 to 12,326 updates |

| Day | 0.01 | 0.02 | 0.03 | 0.05 | 0.10 | 0.167 | Target |
|---|---|---|---|---|---|---|---|
| Gain of the 128 MB tier, % | 6.8 | 10.6 | 11.6 | 12.4 | 13.0 | 13.5 | 11.0 |
| 256 MB | 7.2 | 10.4 | 11.3 | 12.3 | 13.4 | 13.5 | 11.0 |
| 512 MB | 7.3 | 10.2 | 11.5 | 12.7 | 13.5 | 13.7 | 11.1 |

96 versions, 163,760 updates applied, 1,178 refused, 27,184 repeated requests and 1,813 reboots. No violation, no gap
and no quarantined device. 1,885 devices had no acknowledged update; 2,000 joined late, most of them after the change.

**The prediction was wrong.** I expected 5.3 s per round, and 19 minutes. Undisturbed rounds took 5 to 10 s, and the
mean was 10.5 s. All 176 rounds would have exceeded the limit of 700 core-hours, so I lengthened them. A fixed round length
also turns the fast pace off and trains the outer shells in every round. Only the curve up to day 0.05 is that of the defaults.

- No rehearsal had both 1,600 contacts per round and real-size payloads. Together they brought each node's tunnel
  process to 83 to 98% of a core, while the median shard was 13% busy. Nine nodes would probably have been better than three.
- During these bursts a round trip between nodes took up to 0.75 s. Nodes declared themselves [slow](slow-nodes.md) 37
  times, and the leader changed 13 times without an injected fault, each time with a replay. While one node was down,
  the rule had no healthy majority to compare with, and the leader stayed. That is why I delayed its restart. A real
  fleet's contacts do not all start at once, but one that saturates the nodes' links could cause the same. It is not fixed.

## The record log on separate machines

One machine cannot give the nodes cores and disks of their own, a network, or a power loss. The questions:

1. Do three nodes of 4 cores serve 10,000,000 devices at 3,000 contacts/s over a network, through a power loss?
2. Do 9 nodes serve 2.5 times the contacts of 3?
3. When a fifth of 10,000,000 devices boot at once and the leader is killed, how soon are they current, and what do the others lose?

The nodes had 4 cores, and the load hosts 8. [Performance](../docs/performance.md#ten-million-devices) has the results. One run each.

**1. Not quite.** Before the fault, 21 of 45 rounds had both p99 under 1 s, with a median check-in of 0.3 to 0.5 s. A node's processes used 1.6 to 1.7 cores,
its tunnel about 0.6, and its host took 0.3 to 1.1. The four worst rounds, at 5 to 9 s, were not explained. The run had no table checkpoint.

- Its data did not fit the disk that loses unsynced writes, so the power loss was a kill and a deleted table. The run with 1,000,000 devices had real ones.
- The two other nodes could not carry the load, which that load generator still sent to only one of them. The backlog did end by itself.
  Three nodes of this size thus have no room for a failure at 3,000 contacts/s. A real fleet of that size makes 560.
- One load host, which lost half of its time to its host, never caught up and timed out. Without its file, the sums cannot be verified.
- etcd had up to 543 MiB, from the enrollment's change entries. After that fix, it had at most 84 MiB at 1,770 contacts/s.
- Enrolling is a chain of round trips on one controller, and takes 950 to 970 s here, against 396 s on one machine.

**2. No: 1.4 to 1.8 times.** Measuring the capacity by overload **failed**: three nodes that were offered 5,500 contacts/s served about 1,000. Each tunnel process
was at 90% of a core with the retries' packets, and the gateways at 60%. Nine nodes served 5,300 of 7,500. Their gateways took 2.2 ms a contact instead of 1.2,
because each node applies every write (14% of a gateway), and probably because shed attempts cost handshakes. The voters were 16 to 19% idle, and the others 29 to 40%.
A rate between 3,000 and 5,300 without retries was not tried, so the capacity of nine may be higher.

**3. Yes.** The recovery time is the announced spread of 1,333 s, plus the boots. The nodes were a third idle at 2,000 contacts/s. The killed leader was ready 11 s after
its start. The p99 of the next 10 s was 2.0 s, and 3.1 s over the whole run.

At 1,000 contacts/s the median check-in took 0.5 s, which is longer than at 3,000, because small batches wait for the whole [pacing](batch-pacing.md) delay.

## The figures of the run at cf519d4

`scenarios/unscaled-fleet.toml` in [attached shards](../docs/simulation.md#shards-on-other-hosts): 40,000 real agents at 900 sites,
at real size, for 4 simulated hours. One run at `cf519d4`, on three 8-core nodes and 997 one-core VMs, took 22 minutes.
The leader was killed during a merge, a follower was partitioned, and a leader lost power.

| Figure | Result |
|---|---|
| Every tier at the target | From day 0.03, the third evaluation, after 327 kB per device |
| Final gain by tier, on 256 devices | 13.5%, 13.5%, 13.7% |
| Versions, applied updates | 96, 163,760 |
| Most wire bytes of a device | 1,857,122 |
| [Audit on three hosts](../docs/simulation.md#audit-on-several-hosts) | No violation and no gap, in 52 s with the copying |

**Only the first 75 minutes used the default pace.** To limit the cost, `configure --round-seconds 480 --cohort-size 1000`
then slowed the fleet. The simulator's bursts saturated the nodes' network, and the leader changed 13 times without an
injected fault.

## The record log at the release

Questions 1 and 2 again, at `01de0ec2`, with a load generator that retries like an agent and bounds its sockets. One run each, on the same kind of VMs.

**1. Verified, but the p99 is 1.5 s instead of 1.** 6,298,153 contacts in 35 minutes, of which none failed. The time that the nodes' hosts took explains much of the tail:

| Cores that the worst node lost in a round | Rounds | With both p99 under 1 s | Median of the larger p99, s |
|---|---|---|---|
| Under 0.3 | 41 | 30 | 0.70 |
| 0.3 to 0.6 | 28 | 22 | 0.76 |
| 0.6 to 1 | 18 | 6 | 1.13 |
| Over 1 | 18 | 0 | 2.05 |

The slow rounds without such a loss were not analysed. The backup and the table's checkpoint fell into the run. Nodes declared themselves slow three times, and the leader changed once, without
an injected fault. `status` took 3.9 to 4.2 s under that load. With the totals of the last scan (`883d6341`) and no load, it took 1.1 to 2.7 s, of which 0.6 s start the interpreter.
A node with an empty disk rebuilt its table in 67 s, but served only after 127 s, because it first copies its 6.8 GB of blobs.

**2. About 2.4 times, with a caveat.** Each run has 1,000,000 devices and lasts 100 s. The three nodes are the nine's voters. Every sum was exact.

| Nodes | Offered | Served | Shed, % | Check-in median, p99, s | kB sent a contact |
|---|---|---|---|---|---|
| 3 | 3,400 | 3,367 | 2.4 | 0.84, 16 | 27 |
| 9 | 6,500 | 6,410 | 1.2 | 0.46, 10 | 13 |
| 9 | 8,500 | 8,092 | 10.5 | 1.41, 34 | 11 |

The faster runs send fewer bytes a contact, which favors them, because the tunnels' cost follows the bytes. Only the second run sheds little enough to count as verified. Its p99 is that of its first round;
one shard had 0.8 to 1.9 s in the last three. Three nodes that were offered 5,500 served about 2,600 by one shard's count, instead of the earlier 1,000. I stopped that cluster before two
shards had ended, so its sums were not checked.

# Takeovers, wasted uploads and slow disks at full load

This continues [failover.md](failover.md). Unless stated otherwise: three separate 4-core virtual machines, real size, 1,000,000
devices, 280 replayed contacts/s in rounds of 20 s, and 120 real agents. The faulty node led etcd and the rounds. Runs did not
alternate with the old code, and the machines' processors differ by up to a factor of 2.

## Three faults of the measurement

| Symptom | Cause | Afterwards, with the same product |
|---|---|---|
| Check-in p99 of 1.3 to 2.5 s without a fault, and 3.3 to 3.9 s with one | The agents shared a machine with the replayed load, and a process with each other | 0.6 to 1.9 s, and 1.6 to 2.6 s |
| The round after a fault had 36% or 2% of its updates | The load's next round waited for its slowest contact | 100% or more, because deferred devices return in it |
| Two slow disks: at most 519 updates in a round | The load's timeout is fixed at 1.5 s, so it repeated every request that took over 4 s. An agent's grows | About 1,750, with a timeout of 20 s |

A verdict after a pause now takes about 2.1 s: 1.3 s for the agent's timeout, which hides etcd's election, up to 0.45 s for the
query on another node, and 0.2 to 0.4 s for the upload. A second dead node of five adds 0.6 s. The timeout was left alone,
because a gateway's first interim response comes after 0.7 s.

## A leader that fails between the seal and the publication

That round had no update at all. The lease took 3.5 s, and the replay and merge 14 s, about 4 s for each version of 5,000 updates.
The last assignment is at 10 s.

| Design | Version late by | The round's updates |
|---|---|---|
| Before | 17.6 s | 0% |
| Merge the replayed versions concurrently; retries 5.6 s apart; devices that waited may start until 16 s | 5.6 s without a replay; 15 and 18 s with one | 96%; at most 42% and 34% |
| **A checkpoint after each such version, instead of the concurrent merges** | 7.2 and 5.6 s | 95% and 94% |
| Reopen the sealed version | Not built: after the seal, every leader must roll forward | |
| A standby that merges each version | Not built: a second merge costs about 4 CPU seconds in each round | |

Concurrent merges were a wrong guess: the retries had left the node under 10% idle. The checkpoint's limit now follows the round's length,
so at real size rounds of 60 s or more have no further checkpoints. Their CPU cost at 20 s was not measured by itself, nor were the spacing
and the later start. Only the current version is still merged beside the replay.

Two smaller waits went too. A check-in waited 1.2 s for the version after it had lost 1.2 s to the dead node (p99 2.8 to 3.8 s, now
1.9 to 2.3). A successor that lost the race to the resumed leader replayed again for 16 s, and now keeps its model if the records are equal.

## Wasted uploads

The kernel of a paused node accepts a whole upload. With `Expect: 100-continue`, the agent first sees that the gateway runs. That costs
a round trip and an estimated 250 bytes, or 0.08% of the budget. A new connection would cost a handshake.

| Deferred payloads | Wasted bytes around a pause in mid-round |
|---|---|
| None | 18% |
| From 32 KiB | 4.6, 5.8, 8.7 and 9.8% |
| **From 8 KiB, which includes every tier** | 1.5, 2.1 and 2.6% |

A delayed node still wastes 4.1 to 6.5%, because it takes payloads until it resets its connections.

## A quorum that needs a slow disk, in rounds of 60 s

2-core machines, 40,000 devices, about 1,790 updates per round, a quorum of 800, and two of three disks at 20 IOPS. An fsync takes
about 0.45 s there. Each row adds to the previous one, and the first four had the load's wrong timeout, so they understate the product.

| Change | etcd on a slow disk | Updates per round |
|---|---|---|
| None | | 0 in the second full round |
| No fsync for metrics, no cached differences, a probe and a lease renewal every 10 s, no second segment after an election | A database commit of 1.5 s every 2 s | 40 to 63 |
| That commit every 10 s; reads repeated after an election | Still 0.7 commits per second | 1 to 132 |
| No compaction, which commits after every 1,000 keys; 3 s for a late response | About 0.25 per second | 13 to 519 |
| The load's timeout of 20 s | | 1,742 to 1,780 in five rounds |

With one slow node beside a killed one, four rounds had 1,745 to 1,772. A median check-in takes 6 to 12 s in both cases. The last
row was not run without the others. A longer election timeout would need a restart of etcd, and was not built.

The first row also showed nodes that declare themselves slow in turn: each saturated disk is at times the slower one. No node now does so
while the quorum is slow. That this explains the earlier case with 1,000,000 devices is a guess; it did not recur under a regular load.

## A node that never served again

Since its gateways share one listening socket, each of them shut it down when the node became slow. The second call fails, but Linux still
marks the socket, and accepted connections inherit the mark. After each node had been slow once, no round committed. The tests only
checked that the port was open again.

## Retries under a partition that moves every 4 s

The agents' records showed no growing timeout. Three refusals came within about a second, and the two immediate failovers counted
towards the backoff. So the fourth attempt came 4 to 8 s later, and if it failed, the fifth fell past the deadline. The verdict then waited up
to 15 minutes for the next contact. Up to 8 cheap retries now follow an isolated node's refusal, before the backoff begins.

`experiments/cluster/moving_partition.py`, on 3 or 4 shared cores. Each value is one run, with 3 partitions of 24 s and about 165 contacts.

| Agent | Uploads without a verdict | Slowest check-in, s | Slowest verdict, s | Mean kB per contact |
|---|---|---|---|---|
| Before | 4, 6, 2 | 10.1, 8.1, 8.8 | 908, 907, 493 | 10.3, 10.6, 10.6 |
| 8 retries, with jitter on `Retry-After` | 0 | 11.0 | 9.0 | 11.1 |
| **Without that jitter, because the gateway randomizes it** | 0, 0, 0 | 2.2, 6.4, 2.1 | 6.0, 7.2, 7.0 | 11.0, 10.9, 10.3 |

The slowest contacts now wait for a quorum, or for the `Retry-After` of up to 5 s of a gateway that is not isolated. The price is 12 attempts
instead of 4 from each due device during a long loss of the quorum. That load on the remaining gateways was not measured.

## A learner's verification

Each failed request restarted the comparison at the first key (see the last paragraph). Each page already had its own revision and needed two
voters, so it now resumes at the first unfinished or disputed page. A new database file or run of etcd discards that progress. Only tests cover this;
the run with 1,000,000 devices was not repeated. A page still takes several round trips, and a voter's scrub still restarts.

## More updates applied than acknowledged

One run applied 137,841 updates, and its clients saw 137,839 acknowledgements. In 23 of its 24 versions the counts are equal. The other has both
extra updates, and a round that lost its quorum. In it, 42 agents uploaded and never got a verdict, 3 of them with an upload in progress at the fault.
A second run has one extra update in 140,598, again only in a version with such agents (20). The records have no device numbers, so they cannot
show that the extra updates are those agents'.

## Still missed

**Three sites, 40 to 80 ms apart.** With 40,000 devices, eleven rounds had a verdict p99 of 1.4 s (worst 1.6), but a check-in p99 of 2.2 s
(2.45). A median check-in takes 1.2 s, for a batch, a read from two members, a write and its confirmation. The slowest ones followed a
publication, and read the new version's record twice more. Without those reads it was 1.9 s (2.2), but in another run, with 1,000,000
devices and a learner, whose verdicts took 1.7 s. A serializable read for the confirmation would save more, and was not tried.

**A partition that moves every 4 s,** before the retries above. TCP's backoff reconnects a node about 2 s late, and an election follows, so no quorum exists for most
of the time. That round kept 69% of its updates. 20 of 120 agents used up their quick retries, and left the verdict to their next contact.
`net.ipv4.tcp_rto_max_ms=1000` hardly helped (40,000 devices: 75%; 13 and 7 agents). Resetting etcd's own connections was not built.

**A second fault during a rejoin,** before the verification resumed. A killed voter returns as an empty learner, and voted again after 34 to 39 s in four of five cases. In the
fifth, another node failed after 44 s, and then every 40 s. Each fault restarted the comparison of all keys and was an outage. The learner
had not voted 180 s after the last one, of which 140 s had the delays of three sites.

## The results of 0.3.0, before the record log and the standby

`python -m tools.slow_nodes attach --remote-agents`: 120 real agents on their own machine, whose trainers replay real changes,
beside the load of `bench fleet` at 280 contacts/s. Real size, rounds of 20 s, separate 4-core virtual machines. The faulty node
leads etcd and the rounds. Medians of 3 faults of 12 to 15 s (worst), or both of two. ~ marks a draft of that commit.

| Devices | Fault | Check-in p99, s | Verdict p99, s | The round's updates | Wasted bytes | Commit |
|---|---|---|---|---|---|---|
| 1,000,000 | None (most rounds) | 0.6 to 1.0 | 0.4 to 0.8 | | | `1903a26` |
| 1,000,000 | Paused in mid-round | 1.9 (1.9) | 2.3 (2.6) | 96% | 2.1% (2.6) | `d508f36` |
| 1,000,000 | Killed silently, just before the seal | 1.8 (2.0) | 0.6 (0.8) | 96% | 2.1% (2.5) | ~`7503d72` |
| 1,000,000 | Paused at the deadline | 2.2 (2.3) | 0.5 (0.7) | 95% (94) | 2.2% (2.8) | `1903a26` |
| 1,000,000 | After the seal: paused; killed | 2.3; 1.9 | 0.8; 0.7 | 95; 94% | 2.8; 1.5% | ~`8e08896` |
| 1,000,000 | 300 ms of delay | 1.8 (2.5) | 1.9 (2.3) | 99% (95) | 4.7% (6.5) | `d508f36`, ~`7503d72` |
| 1,000,000 | 10% loss | 1.3 (1.6) | 1.4 (1.8) | 99% (98) | 3.9% (4.1) | `d508f36`, ~`7503d72` |
| 1,000,000 | 20 IOPS | 1.3 (1.4) | 1.7 (1.7) | 98% | 2.3% (2.7) | `d508f36` |
| 1,000,000 | Cut off from its peers | 2.6; 1.2 | 0.4; 1.1 | 99%; not comparable | 4.3; 4.8% | `414d4ea`; before `1566298` |
| 40,000 | Two of five voters paused | 2.4 (2.6) | 2.8 (2.8) | 90% (88) | 6.0% (6.6) | ~`7503d72` |
| 40,000 | None, but three sites 40 to 80 ms apart (11 rounds) | 2.2 (2.45) | 1.4 (1.6) | All | 0 | ~`7503d72` |

With 1,000,000 devices, an empty voter voted again after 34 to 39 s without a further fault. With a quorum that needs a
20 IOPS disk (40,000 devices, 2-core machines), rounds of 60 s keep 97 to 99% of their updates, and a median check-in takes 6 to 12 s.

`experiments/cluster/moving_partition.py` drops packets between network namespaces: 30 real agents beside 12 contacts/s, 6,000 devices,
a tenth of the real size, 3 or 4 shared cores, commit `144b88c`. These faults have no current figures at full load.

| Fault; median of 3 runs (worst) | Slowest check-in, s | Slowest verdict, s |
|---|---|---|
| etcd's leader sends nothing to its peers | 1.0 (1.8) | 1.0 (1.7) |
| It receives nothing from them | 1.2 (1.4) | 1.4 (1.6) |
| A partition that moves every 4 s | 2.2 (6.4) | 7.0 (7.2) |

Every upload got its verdict. The moving partition misses the aim of 3 s, and the one-way cuts waste 8 to 18% of these 10 kB contacts.

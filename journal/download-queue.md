# A queue for downloads

**The problem.** In [the main job](time-profile.md), shards waited for gateways that were 60% idle, and the slowest 1% of the requests took 1.4 to 2 s.

**The question for separate machines.** Do requests wait for the nodes' links, for lost packets, or for the sequential calls of a batch? On one machine,
calls cross no link, and no queue overflows.

**Method.** Three 8-core nodes with four gateways each, and ten 4-core hosts, all virtual. A model of the job's rounds: 40,002 devices, 16,250,000 parameters,
1,700 contacts a round from 576 shards, 3 to 16 versions behind. Updates are generated, the training is a sleep, and no sum was checked.
`experiments/cluster/check_in_burst.py` is that model, without the timers that we patched into the nodes. The variants were patches to `dda41162`, and alternated from round to round.

## The account

| A round's bytes, from all nodes | MB | Can it shrink? |
|---|---|---|
| Downloads | 216 | No: the protocol fixes their encoding, and each is already one difference |
| Two replicas of each segment | 59 | No. In a wide round, a quarter of all, they are about five times as large |
| etcd's responses to gateways, of which about half cross a link | 18 | [Fewer calls](request-round-trips.md) |
| Replicas of record batches | 2 | |
| Blobs that a gateway fetched again | Under 3 fetches | With three nodes, each has every blob |
| The rest: repair passes, the members' comparisons, checkpoints, Raft, handshakes, headers | About 30 | It comes in a few rounds |

A node sent 105 MB in 62,000 packets. Its link took about 100 MB/s of a device's packets, so **the roofline is 0.7 s for a round's downloads**, and 0.36 s for the mean one.
The slowest shard computes for about 1.9 s.

**Each node dropped 10% of its packets in its own transmit queue:** 5,500 to 6,900 a round, which equals TCP's retransmissions. Its 570 downloads start within 0.3 s, and TCP's
initial windows alone are 8 MB. etcd's calls and the blob transfers lost packets too, and then waited for a retransmission timeout. Their median took 14 ms, and their p99 0.3 to 0.4 s.
A batch has seven such calls, and all its requests wait for them.

## Result

Five rounds each. *Both* are the [cached view and the serializable confirmation](request-round-trips.md), here with the compressed batches that were then rejected.

| Downloads at a time, per gateway | The round's contacts, s: each round | Check-in, ms: median, p99 | Upload | Drops per node |
|---|---|---|---|---|
| Any number | 2.79, 2.59, 3.49, 2.77, 3.01 | 883, 2,256 | 386, 1,476 | 6,100 |
| 12 | 2.15, 2.25, 2.21, 1.94, 2.23 | 517, 1,119 | 194, 551 | 0 |
| 20, and both | 2.41, 2.21, 2.17, 2.42, 2.11 | 506, 1,031 | 177, 501 | 0 |
| 12, and both | 2.15, 2.51, 2.20, 2.00, 2.05 | 477, 903 | 136, 334 | 0 |
| 6, and both | 2.21, 2.22, 2.22, 2.13, 2.09 | 515, 1,156 | 92, 280 | 0 |

Without the queue, fewer round trips gained nothing in four rounds each: the check-in's median stayed at 825 to 956 ms. We chose 8, between the last two rows.
The prototype was always on, and had no timeout. The final code also ran 24 rounds on shaped links of 60 Mbit/s, where no node became slow, but that machine was too busy for timings.

## The rule

A download of over 16 kB takes a slot until its packets are acknowledged, its receiver's window is closed, or 0.25 s have passed.

| Risk | Answer |
|---|---|
| Distant or slow devices keep slots without filling the link. Eight slots would then serve 32 downloads a second | The queue applies only for 60 s after `links_saturated`, and no download waits longer than 1 s |
| A busy gateway polls seldom, so the link idles | The limit doubles whenever a poll finds all downloads ended |
| An agent gives up after 1.2 s of silence | The request stays in the state in which it gets interim responses |

**Rejected by reasoning.** A limit that follows retransmissions or round trips cannot tell the node's link from a fleet's lossy radios. A socket's pacing rate does not limit the sum.

**Costs.** While links count as saturated, a download can start up to 1 s later, and a waiting request can get one more interim response. The queue removes the symptom that
turns it on, so about one round a minute overflows again.

**What stands in the way.** The downloads' bytes: their mean roofline is 0.36 s of a check-in's 0.49. The first reply left 0.11 to 0.36 s after the round's start, while the gateways
made handshakes and composed differences. [The prefetch](request-round-trips.md) addresses that, but was not measured on these machines.

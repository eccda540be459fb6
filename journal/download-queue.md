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
made handshakes and composed differences. [The prefetch](request-round-trips.md) shortens that.

## The final code at the main job's size

**The question for separate machines.** The real job sends about 105 MB of downloads per node, which can take longer than the queue's timeout. Do the timeout or the number of slots leave the link idle, or overflow it?

The same layout on other hosts, with the code of `1f61bed3`, devices 8 to 20 versions behind, and 85 MB of downloads per node. Six alternating rounds each:

| | The round's contacts, s: each round | Check-in, ms: median, p99 | Upload | Drops of the worst node |
|---|---|---|---|---|
| All changes off | 3.23, 2.48, 3.03, 2.64, 2.96, 2.83 | 880, 2,037 | 437, 1,421 | 8,500 |
| Queue, view and confirmation | 2.16, 2.82, 2.15, 2.53, 2.05, 3.10 | 522, 1,874 | 135, 566 | 500 |
| **Also the prefetch (kept)** | 2.49, 2.36, 2.17, 2.58, 2.71, 2.09 | 484, 1,622 | 146, 375 | 90 |
| And a timeout of 3 s | 2.38, 2.32, 2.81, 2.19, 2.59, 2.70 | 532, 1,747 | 114, 396 | 0 |
| And that with 14 slots | 2.04, 2.48, 2.42, 2.96, 2.37, 2.54 | 501, 1,619 | 197, 582 | 0 |

Neither a longer timeout nor more slots gains anything. No node became slow in these 50 rounds. The check-in's median fell by 45%, but **its p99 by only 20%, which is not explained.**

With real agents, in one run at `7e68e650`, an upload's median was 0.11 s instead of 0.17 to 0.25, but **a check-in still took 0.45 s**, against 0.41 to 0.66 on other hosts. No node became slow.
The nodes dropped 0.7 to 1.7% of their packets. A shard that trains reads late, which counts toward that latency and frees the download's slot early.

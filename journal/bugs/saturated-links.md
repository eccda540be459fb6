# Equal load on all links made nodes slow

**Found by** the run with 1,000 hosts, and repeated by a model that looked for losses: with three links of 10 Mbit/s and no fault,
nodes became slow 4 to 9 times in a run, and both leaders moved.

**Cause.** Bursts fill equal links in turn. The first node with a full queue compared its latency and retransmissions with
those of peers whose queues were still empty.

**Fix.** A link's capacity is unknown, but a full link carries at least what it has carried at a normal latency. So a high
latency at 70% or more of that peak counts as saturation, for the next 5 s. A saturated node is no reference for the others,
and is slow only if it alone was much slower for 15 of the last 20 s, not counting the time that its blobs need at 2 MB/s. A node that still serves moves etcd's leadership at most
once in 20 s. A longer window for every node was rejected, because each real fault would then be found later.

The first attempt compared means over 1 s with the peak. One node still became slow in a run at 5 Mbit/s, where bursts are
shorter than that, so single samples are now compared.

**Cost.** A delay or loss that starts while a link carries about its recent peak, and over 1 Mbit/s, takes 15 s or more to
detect instead of 0.75 s. The fleet of 1,000 hosts was not run again.

**Tests.** `tests/cluster/test_slow_nodes.py`, on sequences of samples. Shaping a real link needs root.

**Second fix.** In two runs at 5 Mbit/s, 17 of 1,651 and 74 of 2,204 requests still got 503, the latter from one isolation.
Exempting a saturated link would not do: a partition under steady load also counts as saturation for 5 s. Instead, the 0.7 s
start again at each sample in which a probe waited throughout and the link still carried 70% of its peak. In a partition the
traffic between the nodes ends, so it is found as early as before. If devices alone keep up that rate, it takes 2 s.
Tests: `test_node_whose_probes_wait_on_a_saturated_link_is_not_isolated`, `test_partition_under_load_isolates_a_node`.

**What remains.** At 10 Mbit/s with 180 devices, every request got 200. At 5 Mbit/s with 300, on a busy machine, no node was slow or
isolated in two runs, against two isolations in one run before. But the queues dropped 3 to 7% of the packets, and etcd then gave no
answer for over 2 s. So 4 and 6% of the requests got 503, and the lease, which expires after 3 s, moved once or twice a run.

**Failed attempt.** Each process sent one blob at a time to each peer, through socket buffers of 16 KiB. In 90 s at 5 Mbit/s with
300 devices, 186 of 2,808 requests got 503 and the lease moved once. Without the limit, 89 of 2,578 did, and the lease stayed. That is
one run each, on a busy machine, and the attempt was based on a slightly older commit. The queues still dropped packets, probably
because of the devices' own transfers, which the limit does not cover.

etcd's messages share the link's queue with the blobs and the devices, and a priority needs the network's configuration.

**Third fix.** Longer timeouts would delay every real failover, so they apply only for 60 s after a node's own or a voter's link was saturated. The delay
of etcd's hedged reads stays short, and [the standby](../standby.md) publishes while the lease lasts longer. One run each, at 5 Mbit/s with 300 devices:

| Change | Seconds | Requests with status 503 | Changes of the lease |
|---|---|---|---|
| The standby, and a lease that ignores time without a quorum | 90 | 314 of 2,942, all from etcd's read timeout | 0 |
| 12 s more for etcd, and a lease of 15 s | 90 | 21 of 2,741, all from a blob's timeout | 0 |
| 20 s more for a blob | 150 | 0 of 3,858 | 0 |
| The same, on a machine with a load average of 120 to 175 | 2,050 | 49 of 34,021, and one isolation; 23 more had no response in 20 s | 0 |

In the long run, the standby also merged 20 of 58 versions, which it took for overdue. etcd's own elections were not counted.
`experiments/cluster/saturated_links.py` shapes such links, under the load of `bench fleet`.

The expected failure stood in for the queues with a delay of 9.6 s between all nodes. No queue here exceeds 0.4 s, and etcd cannot elect a leader across such a delay.
`tests/cluster/test_saturated_links.py` now tests the detection and the timeout separately.

# A burst made a node declare itself slow

**Found by** the profile of the main job (K42): 13 times in one run, a node closed its port and reset its devices' connections.

**Symptom.** A model reproduced it on separate machines, once in 42 rounds: "2 probes of the other nodes have stalled, and it retransmits 3.2% of its packets".

**Cause.** Two. The node's own downloads overflowed its transmit queue, which dropped its probes too. And the rule that excuses a saturated link compared only bytes. A virtual link is
limited by its packets: at that event it carried 90% of its peak in packets, but mostly half of its peak in bytes, which large packets between the nodes had set.
[The earlier reading](../check-in-burst.md), that these were narrow links, had the same flaw.

**Fix.** [Downloads take turns](../download-queue.md) on a saturated link, which ended the drops. A link with a high latency also counts as saturated if it carries at least 10,000 packets a second,
70% of its peak in packets, and twice its mean of the last 20 s. Without the last condition, a steady load would excuse every fault.

**Cost.** A fault that begins during such a burst is found up to 5 s after the burst, or after 15 s if bursts keep recurring. That was already so for a burst at the peak in bytes.

**Tests.** `test_burst_of_small_packets_makes_no_node_slow` fails without the fix. `test_link_without_a_burst_of_packets_is_slow_at_once` has the faults that must still be found, and
`tests/coordinator/test_download_queue.py` the queue.

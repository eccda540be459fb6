# Packets after a close took devices over their budgets

**Found by** a model that tested devices, with interface counters. One delay of 2 s gave 103,783 of 100,000 bytes, three
gave 111,737, and an uplink that failed late in a download gave 108,210. In the new test, a proxy's error pages gave 172,306.

**Cause.** After a timeout, the meter charged one segment, but a whole window can be on its way. It charged nothing for a
gateway that retransmits up to 16 times because the closing reset was lost, and 4,096 bytes for a page of unknown length.

**Fix.** A close is a FIN whose acknowledgement the agent awaits. Any other close is charged with the window, the
retransmissions and their resets. A gateway sets `TCP_USER_TIMEOUT` by the device's budget, which bounds their number, and
leaves room for them after each download (`protocol/slack.py`).

Rejected without a trial: a larger margin, because it would stop the smallest budgets from training and does not cover
repeated failures; keeping a failed socket open to count exactly, because the peer then sends more.

**Cost.** About 130 bytes and one round trip for each contact. A timeout in a download costs the window and the
retransmissions even if they never come: up to a quarter of a budget of 100,000 bytes, and under 1% of 10 MB (computed). At
100,000 bytes, a download is at most 3,275 wire bytes shorter. `make demo`, at 40,000 bytes a day, applied 2,541 updates and
gained 10.9%, against 3,035 and 11.2% with 0.3.0. That is one run each, and includes the other fixes of that hour.
`examples/wifi` gained 8.9% with 7,021 updates, against 8.7% with 7,603 on 0.3.0 (one run each, with the default seed).

Small budgets, IPv6, load balancers and proxies: [their own entry](retransmissions-of-any-peer.md).

**Test.** `test_interface_counters_stay_within_a_spent_budget`.

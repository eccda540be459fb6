# Resets after a stalled uplink exceeded small budgets

**Found by** CI on a busy machine: `test_small_budget_holds_with_ipv6` measured 9,291 of 9,230 bytes. With an acknowledgement
for every segment, a stall of 3.5 s late in a download gave up to 9,513, and over IPv4 22,879 of 22,600.

**Cause.** While the agent waited for the acknowledgement of its FIN, its kernel repeated the FIN and acknowledged each
retransmission. The gateway timed out, and then reset each delayed packet, also up to a window's acknowledgements. The slack had
700 bytes for all of that, and the meter did not charge those resets.

**Fix.** The agent sends a FIN only if the worst case of that wait fits, and otherwise a reset. An unconfirmed close is charged a
reset for each acknowledgement of a window. A gateway leaves room for them after a download (`compute_reset_bytes`).

The first attempt left no room for the FIN. A day without a fault then ended with a reset, and the meter was 9% too high.

**Cost.** Between 8,800 and 940,000 bytes a day, a download that takes the whole budget is up to 3,030 wire bytes shorter
(1,653 at 22,600, and 1,194 at 100,000), and a site's minimum budget rises accordingly. A timeout in a download is charged up to
4,600 bytes more over IPv4. All are computed.

**Test.** `test_small_budget_holds_if_a_reset_answers_each_acknowledgement`.

A model that tested the fix measured another cost, at budgets of 9,230 to 22,600 bytes: behind a load balancer without faults,
the meter counts 17 to 63% too much, instead of 2 to 6%.

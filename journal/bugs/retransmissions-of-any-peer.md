# Retransmissions exceeded small budgets

**Found by** the model that wrote [the fault test](bytes-after-a-close.md). An uplink that failed in a download took 9,230
bytes to 10,611. IPv6 and a load balancer, which is the documented deployment, exceeded it too.

**Cause.** Below 24,000 bytes, the slack was less than three full segments. A gateway sized downloads for IPv4. Below 400,000
bytes, the reserve assumed that the peer limits its retransmissions, which only a gateway does. An upload could spend the slack
while the last segment of the download was still unacknowledged.

**Fix.** The agent sets `TCP_MAXSEG` so that 16 retransmissions take a third of the budget, down to 240 bytes. Every step of a
connection leaves the slack. A gateway clamps its window to 56,000 bytes, and a peer whose SYN-ACK has another window gets the
slack for 16. The check-in reports that slack and IPv6's headers as unavailable, so no message has changed. An update that does
not fit has fewer values, and the rest stays in the residual. Commands refuse a new fleet budget below 7,000 bytes. A site's
minimum budget allows for a load balancer.

| Tried first | Result |
|---|---|
| Segments of 400 bytes or more, sized for three retransmissions | Held only over IPv4 with a gateway. A stored 9,074 bytes for 450,000 parameters became too small |
| Refusing a site's budget below 7,000 bytes too | Broke a `configure --site` that 0.3.0 accepted, and its test |
| The slack for 16 with every peer | Held, but direct devices got 31% fewer updates at 40,000 bytes, and the first day lost its five contacts |
| A slack of exactly three retransmissions | 9,581 of 9,230 bytes over IPv6: the agent repeats its FIN, and a gateway resets each delayed packet. 700 bytes cover those |

**Cost.** Updates of four devices with 65,000 parameters that spend their budgets for four days, one run each:

| Daily bytes | Before | Now | Over IPv6 | Behind a load balancer |
|---|---|---|---|---|
| 9,230 | 45 | 29 | 20 | 23 |
| 14,000 | 61 | 56 | 45 | 29 |
| 40,000 | 202 | 186 | 157 | 138 |
| 100,000 | 489 | 476 | 430 | 380 |

`make demo` applied 2,574 updates and gained 11.1%, against 3,035 and 11.2% with 0.3.0 (one run each, with other fixes).
Behind a load balancer, a timeout in a download is charged 16 retransmissions at every budget from 14,000 bytes.

**Regressions**, found by a model that tested this change. A site's minimum budget omitted the slack behind a load balancer and
IPv6's headers, so a first download could never end. And a raised budget sized a download for larger segments than the connection
had, which cost the device that day. The gateway now first sends the budget alone, and the agent connects again
(`test_download_for_a_raised_budget_has_full_segments`). A first check-in and a lost reply needed [another fix](raised-budget-unknown-to-device.md).

**Open.** Below 14,000 bytes, the slack covers fewer than 16 retransmissions of another peer: 8 at 9,230 bytes, which is an
uplink failure of about 25 s. Sixteen of 240 bytes take 5,760 wire bytes, and a contact takes 2,700, which leaves 500 payload
bytes for a day's versions of about 1,300. Linux's smallest segment (76 bytes) still takes 3,136, and a contact about 5,000
(computed). The device cannot stop a peer that does not hear it, so the only other bound is not to train. Below 7,000 bytes,
the same holds for a gateway's three retransmissions: a stored or a site's budget keeps full segments and trains as
before, and a stall took 5,200 bytes to 6,830. [The whole slack for these budgets](tiny-budgets-lack-slack.md) was tried and reverted.

**Tests.** `test_smallest_budget_holds_if_the_uplink_fails_in_a_download`, `test_minimum_budget_holds_if_the_uplink_fails`,
`test_small_budget_holds_with_ipv6`, `test_small_budget_holds_behind_a_load_balancer`,
`test_budget_holds_through_all_retransmissions`, `test_small_budget_of_an_earlier_release_trains_every_day`, and, expected to
fail, `test_smallest_budget_holds_through_all_retransmissions` and `test_budget_below_7000_bytes_holds_if_the_link_stalls`.

**Regression.** With 15,000 parameters, `bench round` no longer verified: its widest device could not pay for its slice. The
benchmark now adds the slack to its budget (`test_verification_notices_a_wrong_sum_and_a_used_cluster_is_refused`).

# Tiny budgets left too little for retransmissions

**Found by** the model that [added the slack](retransmissions-of-any-peer.md). A stall took 5,200 bytes to 6,830, and a long
uplink failure in a download exceeded 9,230 bytes behind a load balancer. 0.3.0 has no slack at all.

**Cause.** To keep training, a budget below 14,000 bytes reserved fewer than 16 retransmissions of a peer that is no gateway. One below
7,000 kept full segments, and reserved only a fifth of itself.

**Failed attempt** (`693ec3b6`, reverted). Every such budget got segments of 240 bytes and the whole slack. Downloads, uploads and all
exchanges after the day's first got only what that left. The first one was always made, so that the device learned of a raised budget.
Both tests below then passed.

**Its cost.** Updates of one device with 15,376 parameters in four days, one run each. The tested budgets from 4,500 bytes had at least
4 before. A fleet has larger versions, and needs more. The smallest model's default is 9,230 bytes.

| Daily bytes | 4,500 | 5,200 | 7,000 | 9,230 | 10,000 | 12,000 |
|---|---|---|---|---|---|---|
| Direct | 0 | 4 | 4 | 8 | 8 | 11 |
| Behind a load balancer | 0 | 0 | 0 | 0 | 3 | 4 |

A device without updates got no versions either, and so no rollback. A fleet of 0.3.0 with that default behind a load balancer
would have stopped training without any fault, which is worse than the bug.

**Open.** Even with that attempt, a link that failed in the day's first handshake cost more than the smallest budgets. These are the most bytes at the
interface among 8 faults for each budget. A name lookup and a proxy's tunnel each add about 600.

| Peer | IPv4 | IPv6 |
|---|---|---|
| A gateway | 5,172 | 5,617 |
| A load balancer | 8,497 | 9,489 |

No fix covers every budget. A device that never connects cannot learn of a raised budget, and one that connects cannot stop a peer
that no longer hears it. Commands cannot refuse the budget either: they do not know whether a device has a proxy.

| Tried | Result |
|---|---|
| Segments of 96 bytes, the smallest that Linux also allows over IPv6 | 7,000 bytes held behind a load balancer over IPv4 (6,557), but not over IPv6 (7,661), and 4,000 not with a gateway (4,307). A direct device with 9,230 bytes made 4 updates instead of 8, and one behind a load balancer 4 instead of 0 |
| The gateway's slack in the first handshake too | A device with 3,000 bytes never completed it |

**Tests.** `test_smallest_budget_holds_through_all_retransmissions` and `test_budget_below_7000_bytes_holds_if_the_link_stalls` are
expected to fail. `test_small_budget_of_an_earlier_release_trains_every_day` fails with the attempt.

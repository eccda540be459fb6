# A link that reorders or duplicates packets exceeded a small budget

**Found by** a model that tested the agent behind a relay between two TAP interfaces. With a budget of 20,000 bytes, the interface carried up to 27,066, and the
meter reported 20,000.

**Cause.** A catch-up download filled the budget, and fitted the receive window, so all of it was in flight at once. Reordering made the gateway retransmit up to 21
segments, and the slack covers 3. The meter's abort came too late. It then capped its estimate of the packets after the reset, on the premise that the gateway had left room.

**Options.**

| Option | Verdict |
|---|---|
| A small receive window on the device, by `TCP_WINDOW_CLAMP` | Not built. It bounds nothing while the agent's process is not scheduled, and a window of one buffer of driver memory can stall on real hardware |
| Halve every download of a small budget | Not built. A first download would take twice as many days |
| **Send a download in pieces that the rest of the budget can pay for twice** | Needs no timing, and deployed agents follow it, because they already obey `check_in` |

**Fix.** `compute_response_limit` bounds a response by two copies of each segment, with an acknowledgement for each. A larger download comes in pieces with the action
`check_in`, and each check-in reports what the last piece has really cost. From 2.4 MB on, the margin pays for a copy of the whole buffer, and nothing is split. A
split repeat keeps its transfer number, so its rest is not charged again. An upload needs room for a copy of what can be in flight. A manifest must fit one piece.

That alone left 10,289 of 9,230 and 20,591 of 20,000 bytes when every frame arrived twice, because the handshake's copies were not counted. The agent now reports them in
its first check-in. A fixed reserve for them would have cost clean links a quarter of their piece at the smallest budget.

With exactly two copies, 1 of 20 devices on the reordering link still reached 21,073 bytes: the gateway had repeated every segment, and some control packets. The limit
is now 2.5 copies. Then none of 100 devices exceeded 9,230, 14,000, 20,000 or 30,000 bytes, but the worst reached 13,996 of 14,000. TCP bounds retransmissions only by time, so
no factor is a proof.

The meter no longer caps its charge once it has seen more copies than the gateway has left room for, so `status` shows such an overrun.

**Cost.** On a clean link, a day that a catch-up fills now moves 1,860 payload bytes of 9,230, 8,283 of 20,000 and 81,389 of 100,000. The earlier limits, by the
gateway's arithmetic, were about 2,900, 9,250 and 83,400. Regular downloads are below a piece, and cost nothing more. An agent of 0.4.0 starts a new transfer after a split
repeat, so the ledger, not the wire, counts the rest of it twice.

**Open.** A model that tested the fix exceeded budgets in single runs on links that both duplicate and reorder (25,792 of 20,000 bytes), or deliver three copies (45,915 of
40,000). The meter reported each excess. A device cannot refuse copies, so a larger factor only moves that limit.
`test_budget_holds_if_the_link_delivers_many_copies_of_each_packet` is expected to fail.

Two later attempts were left out. On a link with two copies and delays of up to 0.3 s, 21 of 30 devices exceeded 20,000 bytes, by up to 37%. The meter showed no excess for 4 of them.

| Attempt | Result | Why it was left out |
|---|---|---|
| A device that sees n copies reports all but 1/n of its spare bytes as spent | None of 10 exceeded 20,000 bytes, or 40,000 with three copies. With two copies and delays, 2 of 10 still exceeded 9,230, and 4 of 10 exceeded 40,000 | It does not remove the excess, probably because delayed copies have not arrived by the first check-in. At 9,230 bytes, a link that only duplicates then often got no download at all |
| Never cap the charge on a link that both duplicates and reorders | 2 of 25 excesses stayed hidden | The meter showed a false excess for 10 of the 15 other devices |

**Tests.** `test_budget_holds_if_the_link_duplicates_or_reorders_packets`, `test_meter_reports_the_excess_of_a_link_that_repeats_each_packet_four_times`.

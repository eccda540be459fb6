# The meter missed the packets after a confirmed close

**Found by** CI. In `test_budget_holds_if_the_link_duplicates_or_reorders_packets`, behind a load balancer, the meter reported 16,278 of the interface's 17,914 bytes.
The budget held. A model repeated the case on two overloaded cores, with a log of every frame: 5 of 40 runs failed, at 0.889 to 0.909 of the interface.

**Cause.** The meter took an acknowledged FIN as proof that nothing follows. But a socket's counters stop at the first copy of the peer's FIN. If every frame arrives twice,
there follow the FIN's copy, further acknowledgements on both sides, and six resets: 437 bytes more than the meter charged, for each connection.

The test restarts the agent after each contact. A new process expects a gateway, so it connects, sees a load balancer whose slack no longer fits, and closes: 1,246 bytes
at the interface, and 809 in the meter. Four or five such connections ended the day. The test had passed only because the last one usually could not afford a FIN, and
the generous charge for its reset hid the deficit.

A link that only reorders had the same mistake in smaller amounts, down to 0.977 in 10 runs.

**Fix.** Each part was measured on one connection, between two TAP interfaces.

| Missed | Now | Interface | Meter before | Meter after |
|---|---|---|---|---|
| Copies of the closing packets | The ratio of received to expected segments gives the number of copies, up to 5, and that gives the packets | 1,246 | 677 to 809 | 1,403 to 1,535 |
| Retransmissions that the peer's FIN overtakes | After a segment out of order, the FIN waits for one retransmission timeout, so the counters see them | 10,022 to 10,148 | 5,329 | 8,661 |
| One duplicate, if the response has only full segments | The FIN no longer counts as a byte of the response | 10,022 | 8,661 | 10,129 |
| A late FIN that crosses the reset, and the SACK option for a duplicate | 132 bytes after a segment out of order, and 20 | Not measured alone | | |

**Margins.** Each row has 39 runs, on two cores that other work overloaded. The limits are 0.2 to 1 for the first column, and at least 0.95 for the second.

| Budget and link | Interface / budget | Meter / interface |
|---|---|---|
| 9,230, two copies | 0.36 to 0.92 | 1.09 or more |
| 20,000, two copies | 0.37 to 0.85 | 1.05 or more |
| 100,000, two copies | 0.78 to 0.94 | 1.06 or more |
| 20,000, reordering | 0.81 to 0.92 | 0.998 or more |
| 20,000, two copies, load balancer | 0.23 to 0.78 | 1.08 or more |

The lowest shares are days on which the overload made a request time out. The file's other 63 days ran 9 to 11 times each, and the two closest to the budget over 40 times.
The 132 bytes then applied to every late FIN. With the final rule, 100 reordering days had at most 0.92 and at least 0.996.
The other days used at most 0.963 of it, and those with a lower limit of 0.2 at least 0.289.

**Cost.** Nothing on a clean link. 726 bytes a connection on a link that duplicates. A close after a lost or reordered
segment takes one retransmission timeout longer, at most 5 s.

**Tests.** `test_meter_counts_the_copies_that_follow_a_confirmed_close`, whose two cases each failed 20 of 20 times before.
A model that reviewed it made the second case fail by stalling the test's relay for 30 ms, which restored the order of the segments. They now share one time,
and the case passes with stalls of 30 and 90 ms. It still fails without the fix.

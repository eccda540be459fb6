# Goodput halved at three times the capacity

**Found by.** A model that pushed a cluster to its limits with a load that retries like agents.

**Symptom.** Three nodes served 1,098 of a peak of 2,335 contacts/s. With unlimited retries, the backlog stayed after the load had fallen.

**Cause.** A contact that is not served opens five connections, and the gateway accepted and closed each one. They also filled the kernel's queue, in which turns have no priority.

**Fix.** The gateway keeps that queue empty, and a socket filter drops the surplus before it becomes connections. Hedged handshakes are deferrable, and a deferrable contact
pauses after its second timeout. [The measurements](../overload.md#the-collapse-at-three-times-the-capacity) include the case that still misses the goal.

**Cost.** A dropped ClientHello is retransmitted. While the filter drops them, the port uses SYN cookies, and admits no device whose segments a cookie would enlarge.
A download that meets two silent nodes is 15 to 30 s later. A waiting connection loses its order after 0.2 s instead of 0.5.

**Test.** `tests/coordinator/test_shedding.py`, `test_busy_gateway_empties_the_kernel_queue_and_sheds_only_deferrable_connections`, `test_hedge_of_a_handshake_is_deferrable` and
`test_second_timeout_of_a_deferrable_contact_ends_the_quick_retries`.

**A bug of the fix.** At the connection limit, it closed a new deferrable connection even if others were idle. The model that wrote it found that by reading.
`test_idle_connection_gives_way_to_a_deferrable_one_at_the_limit` shows it.

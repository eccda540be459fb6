# One wrong clock at a cluster's first start moved the budget days

**Found by** a model that tested the core. One of three clocks was two days ahead, and its node initialized the cluster. A
device then got 198% of its budget on one UTC day and nothing on the next, and every stored time stayed 36 hours ahead.

**Causes.** The first clock record has the day of the initializing node, and the leader took that day's start as certainly
reached. Its first reading also needed only a majority of the reachable nodes, which can be the leader alone.

**Fix.** Until the first round has opened, the leader ignores the stored day, and waits for a majority of all nodes to agree
within 2 s. After 5 s it uses the clocks that it has. If those disagree, it takes the earlier one, and a majority's later
correction ends the first day at midnight, as after a reboot.

**Cost.** The first start takes 5 s longer if most nodes, counting those without a vote, are not running or disagree.

**Tests.** `test_wrong_clock_of_the_initializing_node_does_not_move_the_days`,
`test_first_day_ends_at_midnight_if_two_clocks_disagreed_at_its_start`.

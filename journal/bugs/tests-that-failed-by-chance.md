# Two tests failed by chance

**Found by** CI.

**`test_leader_with_a_full_disk_does_not_stop_training_and_recovers`** sent its updates to node0, and failed if that node led, and so had the full disk. The product is right:
a voter that cannot write is unready and answers 503, and an agent then tries its next address. The test now makes each node the leader in turn, requires that the full node
becomes unready, and sends the later updates to a healthy one.

**`test_jump_of_all_clocks_changes_no_result`** compared 194 updates with 193. The cause was in the simulator: the first check-ins of a budget day
[raced with a change of the plan](../simulator-speed.md#prefetching-between-the-windows). `test_shards_get_a_window_only_after_the_steps_at_its_start` forces that race.
The comparison itself is unchanged.

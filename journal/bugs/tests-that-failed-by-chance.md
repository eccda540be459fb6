# Two tests failed by chance

**Found by** CI.

**`test_leader_with_a_full_disk_does_not_stop_training_and_recovers`** sent its updates to node0, and failed if that node led, and so had the full disk. The product is right:
a voter that cannot write is unready and answers 503, and an agent then tries its next address. The test now makes each node the leader in turn, requires that the full node
becomes unready, and sends the later updates to a healthy one.

**`test_jump_of_all_clocks_changes_no_result`** compared 194 updates with 193. The cause was in the simulator: the first check-ins of a budget day
[raced with a change of the plan](../simulator-speed.md#prefetching-between-the-windows). `test_shards_get_a_window_only_after_the_steps_at_its_start` forces that race.
The comparison itself is unchanged.

**A full run on 8 cores at a load average of 70 to 100** failed three more of 5,036 tests:

- In two, a node of three waited so long for a core that it declared itself slow, and closed the only device port that the scripted device knows. That is the product's
  documented behavior, so these tests, and all with such a fleet, still need a machine that is not overloaded. The suite now starts three workers for every four cores.
- The error page's proxy waited forever for the acknowledgement of its page, probably because the device's full buffer had dropped a segment. It now also takes two
  retransmission timeouts for a full window. The assertions are unchanged.

That wait still hung in 1 of 44 later runs. A receiver that drops a segment for lack of memory announces a zero window, and the sender then seems to count no timeouts. With the
device's buffer shrunk after the connection, 3 of the 4 scenarios hung. The proxy now takes a zero window for a full one too, and all 4 end. The natural hang did not recur in 625 runs
with a probe, so its cause is inferred.

**Result.** Beside a full run of the suite on 8 cores, the first two tests each passed 30 of 30 times, the first of them 10 times with each leader.

**Cost.** With six workers on 8 cores, `.ci/run` took 40 minutes.

# A stopped member's monitor blocked every cold start

**Found by** one failure of `test_directory_that_is_replaced_under_a_running_etcd_gets_no_record` under load.

**Symptom.** All three voters ran, and said "etcd has no quorum" for 120 s. One had logged corruption 2 s after its etcd exited.

**Cause.** Its monitor outlived the cancellation. In Python 3.11, `asyncio.wait_for` drops a cancellation that arrives with the
result, and a task group raises a task's error in place of a cancellation. The monitor then withdrew the report that the node
had published since, and nothing published another. The logs do not show which call dropped the cancellation.

**Fix.** A monitor withdraws only the report of its own run, and its tasks use `asyncio.timeout`. It costs nothing.

**Test.** `test_cancelled_monitor_does_not_withdraw_the_next_report`.

# A daemon ran with outdated state

This follows [an earlier fix](orphaned-worker-keeps-lock.md).

**Regression**, found by a model that tested the fix. If another agent started and ended in that time, the daemon ran with outdated
state in memory: it lost the residual and activated version 0 after 9. `run_agent` now refuses if the meter, which every contact saves
first, has changed since the fork (`test_forked_process_does_not_run_with_outdated_state`). Comparing all state files would also
refuse a daemon whose own host has saved its rows.

# A running agent that lost an anchor or `state/` made no further contact

**Found by** a model that tested devices: every attempt failed with `No such file or directory` until a restart.

**Cause.** The meter kept naming the missing anchor, and the storage created its directory only once.

**Fix.** Each save checks the anchor that it names, and renews it if necessary. The storage creates a lost directory again.
The count in memory is still right, so the day is not lost.

**Cost.** One `stat` for each save.

**Test.** `test_running_meter_outlasts_the_loss_of_its_files`.

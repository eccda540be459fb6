# A device that missed an undo logged a restore

**Found by** a campaign of operator actions (seed 6311). The model was replaced, the replacement was undone, and the same
model was started again. A device that missed the undo logged "the cluster was restored" for each shell.

**Cause.** It sees the same model digest in a new epoch that lacks its version, as after a restore.

**Fix.** The message names both causes. The behavior was right: the device drops its shells, `model_version` increases,
and its pending update gets one verdict. It keeps its residual, as after a rollback to version 0, which has the same weights.

A first wording lacked 0.3.0's words "the cluster was restored", by which an independent checker recognizes this event.

**Cost.** None.

**Test.** `test_device_that_misses_an_undo_continues_when_its_model_starts_again` checks that behavior, and passed before too.

# A changed option repeated a row from before a backward clock step

**Found by** a model that tried a lead of the fix for [old samples](old-samples-become-future-rows.md) with a real agent.

**Symptom.** The clock of `--samples` was set back by 2 hours. After a restart with `--counter-columns`, one row from before the step had a second line.

**Cause.** When the file was read again, a sample from before the step was skipped only if it was dated over an interval after the last sample. Earlier ones
could still belong to the row after the newest stored one.

**Fix.** A repeated sample with another clock offset is skipped if it is dated after the newest stored row.

**Cost.** If the clock has stepped within the open row, that row's mean omits the samples before the step.

**Test.** `test_row_from_before_a_backward_step_is_not_forecast_again`.

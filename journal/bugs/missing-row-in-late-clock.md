# A missing row hides the correction of a late clock

**Found by** a model that tested [state columns](state-column-read-as-series.md).

**Symptom.** If a state column changes at a reboot with a late clock, one missing row before the clock's correction gets the file refused as two series.

**Cause.** `backward_steps._Step.is_corrected` checks only the first gap after the step, which is then that of the missing row.

**Failed attempt.** Skipping gaps of one missing row merged a file that had two true series.

**Open.** Set `--state-columns`.

**Test.** `test_missing_row_before_a_clock_correction_separates_no_series` passes with `state_columns`, and is expected to fail without.

# A grid row averaged samples from before and after a backward clock step

**Found by** a model that extended the seeded test of forecasts to clock steps and partial rows.

**Symptom.** With a load of 10 before the step and 50 after it, one row had a value between them, also without `interval_seconds`.

**Cause.** Of the earlier run, only the samples dated after the new run's first were removed. Earlier ones in the same grid row stayed.

**Fix.** A sample records a step if the rows removed before it continue it or its remaining predecessor. A grid row averages only the
samples of its last clock. Misdated lines that continue neither neighbor, such as a corrupt date, leave the average as it is.

**What stays.** If the first sample after the step falls between two earlier ones, and none that is dated ahead overlaps it, it is
averaged until the next sample shows the step. A step of under half an interval never shows. A sample that was measured at that time
and written late gives the same file, and must be averaged. If only the collector's clock has stepped, the agent's clocks are equal
in both cases too, so no rule is right for both (`test_first_sample_between_two_earlier_ones_is_not_averaged`).

**Cost.** One byte for each sample in memory.

**Tests.** `tests/telemetry/test_averaged_clock_steps.py` and `test_averaged_row_has_the_samples_of_only_one_clock`.

# An appended export with a revised row was read as a clock step

**Found by** a model that tested [the averaging of only the last clock](row-averages-two-clocks.md). Valid samples were missing from
the average of each grid row.

**Cause.** The export repeats earlier timestamps, and one of its rows differs, so it counted as a run after a backward step.

**Fix.** A run that starts with an exact copy is no step for the average.

**Test.** `test_export_that_repeats_samples_and_revises_one_is_no_clock_step`.

**Cost.** A true step whose first sample equals the earlier one is averaged.

# A counter had no values while its logger was slower than the grid

**Found by** a model that reviewed forecasts after [a second change of the interval](second-interval-change.md).

**Symptom.** After 300, 60 and again 300 s, a counter had no values and no forecasts for 4 days. A logger that slows down each night
had none at night.

**Cause.** Each gap of over 1.5 intervals counted as an outage.

**Fix.** In a run of 12 repeated long gaps, a gap that is one of three similar ones in succession gives its mean rate to the row of its
sample. The rows between stay missing, as a gauge's do. Spreading the increase over them was rejected: it would create constant runs
that were never measured, and train on values from a later sample. In 8,800 generated files, no counter of a single series gained a wrong value.

**What stays.** The grid still changes only after 4 days, because an idle weekend has the same gaps.
`test_return_to_a_longer_interval_applies_within_a_day` is expected to fail.

**Cost.** The first 11 long gaps get their values late. A gap in which a 32-bit counter could pass its range stays missing, because a model
that tested the fix found false low rates there (`test_counter_that_can_wrap_twice_in_a_slow_gap_has_no_rate_there`).

**Tests.** `test_counter_has_values_on_the_day_after_a_return_to_a_longer_interval`,
`test_counter_is_missing_across_an_outage_in_a_longer_interval` and `test_agent_forecasts_a_counter_after_a_return_to_a_longer_interval`.

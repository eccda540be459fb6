# A longer polling interval discarded a counter's rows

**Found by.** A model that tried files as other programs write them.

**Symptom.** After a change from 1 to 5 minutes, no later row had a value, and the agent stopped forecasting.

**Cause.** The interval stayed the shorter one until 80% of the rows had the longer one, and each longer gap counted as
missing rows.

**Fix.** Once the last 12 gaps have a longer interval, all rows are averaged on it. Every run with another interval gets
a note. An error was rejected, because the agent would then exit at each start for up to 28 days.

**Cost.** A counter has no values for the first 12 longer gaps, until they confirm the change.

**Test.** `test_counter_keeps_its_rows_after_a_change_to_a_longer_interval` and
`test_change_to_a_shorter_interval_is_a_note`.

A later bug: [a second change of the interval was not followed](second-interval-change.md).

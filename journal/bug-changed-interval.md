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

**A second change.** A model that reviewed forecasts found that 300, 60 and again 300 s, or 60, 300 and 900 s, were still read at 60 s, as by 0.3.0.
The first resembled a logger that slows down while it is idle, and the second had no run with one interval. A final run now also counts
if it follows another long interval, and after an earlier run once it has lasted 4 days. Until then, that one equals an idle weekend, and
a counter needs `interval_seconds` (`test_counter_keeps_its_rows_after_a_second_change_of_the_interval`).

# One reboot erased most of the stored telemetry

**Found by.** Two models, which tested the device and the forecasts.

**Symptom.** With the file in memory, a gap of 30 hours between the first two rows after a reboot left 2 hours of the 21
stored days.

**Cause.** The capacity was 28 days divided by the interval of the *file*, which for two rows is their gap. The same
estimate made the compaction due at once.

**Fix.** The history no longer takes its capacity from the file. A row expires only if it is both more than 28 days from
the newest row and beyond the count that the log's own, confirmed interval gives, or beyond 12,096 rows. A long step of
the clock first saves the rows that the follower may then drop, and SIGTERM reads the file once more.

**Cost.** None measured. The format is unchanged.

**Test.** `test_gap_between_the_first_two_rows_deletes_nothing` and
`test_each_row_is_forecast_once_counted_once_and_kept`.

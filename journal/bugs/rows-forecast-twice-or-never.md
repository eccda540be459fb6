# Rows were forecast twice, or never

**Found by.** A model that tested the forecasts.

**Symptom.** When the dates returned after an unset clock, 64 old rows were printed and counted again. Of 100 rows in
one write, 64 got a line.

**Cause.** The stream took every row after its last timestamp as new, up to a fixed 64.

**Fix.** Each parsed sample is marked as new until a poll has used it, so the follower reports which rows have arrived,
whatever their dates. A copy of an earlier sample or of a stored row is not new. The stream works off a backlog in steps
of 64 rows. A high-water mark was rejected: one row dated ahead would silence the agent until that date. The first
version printed only the last line of the first batch after a reboot, which the property-based test found.

**Cost.** One byte per sample. A long backlog delays the newest line.

**Test.** `test_each_row_is_forecast_once_counted_once_and_kept`.

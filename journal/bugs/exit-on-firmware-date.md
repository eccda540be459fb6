# An agent exits on a firmware date with a two-digit year

**Found by** a model that tested the reading of dates.

**Symptom.** An agent exits at its start if its file has only rows with such a date. 0.3.0 starts.

**Cause.** Several date orders tie, and the stored rows are too distant to show which field is the year.
`TelemetryFollower.start` raises `InputError` on any ambiguity.

**Failed attempt.** `start` waited on a tie of two-digit years, or on any format tie if the device had stored rows. That gave 1,542 of 1,600
correct readings against 1,179, and none got worse. But four cases in `tests/telemetry/test_exports.py` failed: they require a start without
stored rows to refuse such a tie. Waiting only if there are stored rows has not been tried.

**Open.** Set `--date-order`.

**Test.** `test_start_waits_on_a_firmware_date_with_a_two_digit_year` is expected to fail.

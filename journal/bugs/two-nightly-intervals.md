# A logger that slows down twice each night changes the grid

**Found by** a model that tested [the fix of a second change of the interval](second-interval-change.md), which caused it.

**Symptom.** With 300, 600 and 1,800 s each day, an agent forecast five rows 90 minutes ahead instead of 15, and skipped one. 0.3.0 did not.

**Cause.** A run with two long intervals counts only at the file's end, so the earlier nights do not show that the logger is idle.

**Fix.** An earlier run of at most 4 days shows an idle logger if its long gaps repeat, at any number of intervals. The final run
then applies only after 4 days, or once it has outlasted the earlier runs without reaching their longest interval.

**Failed attempts.** 8,800 generated files of 22 kinds were compared with their known truth, with the earlier code and with 0.3.0.

| Attempt | Result |
|---|---|
| Count every earlier run | A real change after such nights waited 4 days in 64 of 200 files |
| Take the longest interval from a run's last five gaps | Missing rows in the morning hid it in 5 of 200 files |
| Require no time at the short interval | Events between heartbeats counted as an active period in one file. That now takes an hour in all |

The earlier code read 346 of 800 files with two or three nightly steps at a wrong interval, and the fix reads none so.

**What stays.** The first slow night of a file equals a changed interval, and 12 of its gaps change the grid. 0.3.0 kept the grid,
but followed no change. `test_first_slow_night_keeps_the_interval` is expected to fail.

**Cost.** After such nights, a lasting change to their longest interval, or a longer one, applies after 4 days.

**Tests.** `test_logger_that_slows_down_twice_each_night_keeps_its_interval`,
`test_agent_keeps_its_horizon_through_a_night_with_two_intervals` and `test_interval_after_nights_with_two_intervals`.

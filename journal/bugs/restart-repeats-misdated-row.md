# After a clock was set back, a restart repeated a misdated row, and equal rows got no forecast

**Found by** models that tested and reviewed the forecasts.

**Symptom.** Rows 200, 202 and 201 were written with a backward step before the last. A restart forecast row 202. So did a
restart at the row that closes a longer gap, once the clock was two intervals further. An idle device got no line for rows that
equalled those from before the step.

**Cause.** A late row or a repeated line gives the same file. The agent compared the timestamps only with the clock's present
value, which also fits rows that are dated by the end of their interval, and it kept no result.

**Fix.** `CurrentRowTracker` measures each row's delay: the wall time of its arrival minus its timestamp. After a step, both move,
so the delay stays. That of a late row or a copy is at least an interval longer, however the rows are dated. A row with an unchanged
delay is new and current. Its timestamp is stored in `current-row` while rows are dated ahead. For rows whose arrival the agent
has missed, the clock must be within two intervals of the last written row, and over one before the latest date.
That test also makes an equal row new until a delay has been measured after a start. Such rows had got no line
(`test_equal_rows_after_a_step_and_a_restart_are_forecast`).

**Rejected.** The order of the stored history or of the forecasts is no evidence: a late row is stored and forecast last too.

**What stays.** If the agent was stopped during the step, it sees rows 200, 202 and 201 at the time 201.5. Row 202 is then either
dated ahead, or dated by its end and followed by a late row. The right lines differ, and no input does. Equal rows likewise get no
line if the collector's clock steps and the agent's does not. After a restart, they get none if the clock is within an interval of
the latest date, or over two from the row: a repeated line under an unchanged clock gives the same file and time. The follower alone has
no clock, so `test_first_equal_row_after_a_backward_clock_step_is_new` is still expected to fail.

**Cost.** A new state file, which 0.3.0 ignores. It is written once for each current row that precedes rows dated ahead.

**Tests.** `tests/access_point/test_current_row.py` and `test_restart_forecasts_the_row_that_directly_precedes_future_dated_rows`.

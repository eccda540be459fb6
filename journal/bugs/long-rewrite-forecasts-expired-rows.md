# The rewrite of a long file printed thousands of old forecasts

**Found by** a model that tested the agent with random writers.

**Symptom.** A writer paused for 2 s while it rewrote 60 days in place. The agent printed 2,049 lines for 1 new row, reported
`wrong_dates`, and added 7.1 days to `surges`. A start in the pause gave 4,683 lines. Release 0.3.0 printed 65, its limit for a poll.

**Cause.** The follower awaited the rest of a file only if it repeated known rows. It keeps 28 days, so the first half had none.

**Fix.** It also waits if the last file has over 12 rows, and ends before the kept period or within its first 12 rows. After a backward
clock step, a logger writes single rows, and an appended file still has the newest row, so neither waits.

**What stays.** A rewrite that takes over 30 s, or is first read within 12 rows, still equals a clock step.

**Cost.** If a new file starts with over 12 rows after a backward step of 28 days or more, their forecasts come up to 30 s later.

**Tests.** `test_rewrite_that_pauses_before_the_kept_rows_repeats_no_forecast` and
`test_new_file_after_a_step_before_the_kept_rows_loses_no_forecast`.
`test_rewrite_that_stalls_before_the_kept_rows_repeats_no_forecast` is an expected failure.

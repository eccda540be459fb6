# After a kill, an export repeated up to an hour of forecasts

**Found by** a model that tested the agent with random writers. Release 0.3.0 did not have it.

**Symptom.** After SIGKILL, an export appeared only after the start. The agent printed 12 lines for 1 new row, and `surges` had 25
rows of 19. A start within a newest-first rewrite gave 8 lines, and left an old one in `--forecast-file`.

**Cause.** Only the rows of the first poll were the past. A later row was new if `history` lacked it, and a kill loses up to an hour of that.

| Rows | Fix |
|---|---|
| The first content after a start, if it repeats stored rows | Only the last row, and those measured since the start, are new. The uptime gives that time, because the clock may be unset |
| Several rows before a file's first row, while its newest row stays | They are not new |
| Rows before the pending origins of `surges`, if the file lacked those at the start | They are not counted again |

**Failed attempt.** Applying the second rule to a single row lost the forecast after a backward clock step at a file's second row.

**What stays.** If the first accepted content ends within the unsaved hour, its last row and the later ones are forecast again. So are
those of an export with too few stored rows for a comparison, and of a newest-first file that grows by one row a poll. Storing each
origin would tell, at the cost of a flash write for each row.

**Cost.** Rows that were measured while the agent was stopped get no forecast from a late export, as from one that is there at the start.

**Tests.** `test_export_after_a_kill_repeats_no_forecast` and `test_rewrite_that_pauses_within_unsaved_rows_counts_no_row_twice`.
`test_rewrite_that_pauses_within_unsaved_rows_repeats_no_forecast` is an expected failure.

# A backward step of the clock lost rows, and gave wrong lines and counts

**Found by.** A model that extended the seeded test of forecasts to clock steps and partial rows.

| Symptom | Cause | Fix |
|---|---|---|
| A step back and a reboot lost the rows since the last hourly save | Only a step to before the first row saved them | Every step back does |
| Once a step to another phase overlapped half of the file, both runs were averaged, or the horizon was wrong | The gaps of the sorted, interleaved runs set the tolerance for an overlap | The usual step in the file's order does, if 12 steps confirm it |
| After two steps back, the telemetry ended at a stale row | A run counted as continued by a misdated one | The search repeats without the misdated rows |
| An old row was forecast again, as the newest line | Any change of the last observed row made it due | Only a step back does |
| A changed row got no line | The history had a value within 2%: from the partial row, or from before the step | A row that differs from the previous poll is new |
| The first rows after a reboot with an earlier clock were not counted | They were taken for the repeated line of a start | Only a poll without new rows is |
| The count of rows was wrong after steps in a short file | Stale later rows were used as outcomes | Outcomes end at the newest forecast row |
| The second row of a new file got no line after a step back by over 28 days | The two rows were read as newest first, and their gap as the interval | The stored interval applies. A step of that size is a clock's, unless earlier files were newest first (`tests/access_point/test_current_row.py`) |
| An idle device's rows got no line after a step | The later of two equal rows was dropped as a copy, and the earlier one as misdated | A run that differs in one row has no copies |
| The second fix refused a file that was sorted by another column | Its usual step is a multiple of the interval | That step counts only if the sorted gaps are uneven |

A model that tested the device found the last two, whose tests are in `tests/telemetry/test_exports.py`. Their first fixes
forecast the equal rows of a revised export again, and still refused a resorted file with jitter.

The line of a restart and equal rows are in `restart-repeats-misdated-row.md`, and the opposite phase is in
`interleaved-phases.md`.

**What remains.** A file of a few rows with a third of its steps backward is also newest first, which can
repeat a line. If one poll brings a whole second run for a period, only one run is read. The row in which two runs meet
is in `row-averages-two-clocks.md`.

**Cost.** One append to `history` for each step back. Rows that were dated ahead are stored with it, and fill their dates if
the file has no rows there. A file with misdated rows is searched once more.

**Tests.** `tests/access_point/test_clock_steps.py`, whose examples each failed before, and
`test_counter_that_leaves_zero_repeats_no_earlier_row`.

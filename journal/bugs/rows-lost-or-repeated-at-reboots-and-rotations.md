# Rows were lost after a reboot or two rotations, or were forecast again

**Found by** a model that tested the sources of 0.4.0 with real agents. The last four rows of the table were its leads.

| Symptom | Cause | Fix |
|---|---|---|
| After a reboot without NTP, 30 appended CSV lines gave no forecast, no widening and no fault | A new file with over 12 earlier lines counted as an export until its lines paused, which those of a fast logger never do | After a reboot, a file that the uptime can explain and that repeats no line is a logger's. Without a reboot, an export ends once it grows at the pace of its dates, and a fault names the ignored lines |
| 30 of 90 rows had no line after two rotations | The follower went from its open file to `FILE` | It first reads a `FILE.1` that is new. That also saves the unread lines of `copytruncate` |
| Over 1,000 old rows were forecast again after a changed option and a restart | Only the process knew that it was reading the file again | The checkpoint has the date up to which rows have had their forecast |
| One row that was dated ahead hid all later exports | An export added only the rows after the newest line | It adds those after the newest line that is not ahead of the agent's clock, unless the stored rows continue through the present, as local times do |
| A row of a backlog had no line | The cleaner removed it, because of later rows | The due rows end at the first removed one |
| `01/10/2027` was refused after an upgrade | The stored rows decided only which field is the year | An order that gives the newest row's date or the next one decides |
| A kill lost up to an hour of surge and impact counts, and each restart the open outcomes of the impact counts | They reached only the flash, once an hour | The row log's journal has them, in the same commit as their rows |

**Cost.** Optional fields in `history`, `impact` and the journal. A device that is off from 10 January to 1 October, and has no settled date order, would take
the wrong one. A logger on another machine that starts a new file with over 12 earlier lines needed [another fix](remote-logger-loses-first-lines.md).

**Tests.** In `tests/samples/test_csv_rows.py`, the tests from `test_no_line_of_a_boot_without_a_clock_is_lost` on;
`test_restart_while_the_file_is_read_again_forecasts_no_old_row`; `test_kill_loses_no_count`.

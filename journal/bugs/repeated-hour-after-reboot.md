# After a reboot in the repeated hour, forecasts were an hour early

**Found by.** A model that tested the device.

**Symptom.** With local timestamps and a file in memory, eight rows of the second 02:00 to 03:00 got the times of the
first, and replaced those rows in the history.

**Cause.** Only a step back within the file selected the second pass.

**Fix.** A file that begins in the repeated hour and has no such step is in the second pass if later rows follow it, or
if it would otherwise end before the newest known row. If neither holds, as after an outage of an hour or more that
began early in the first pass, the timestamps cannot decide it, and the file's modification time does (`replaced-export.md`).

**Cost.** None.

**Test.** `test_reboot_in_a_repeated_hour_keeps_the_timestamps`.

**A file without earlier rows.** Rows from 02:00 to 02:55 are the same text in both passes, and no option selects one. An error
would end each agent that starts with such a file. They are read as the first pass, and a note now says so
(`test_file_within_the_repeated_hour_has_a_note`). The time of writing cannot decide an hourly row either: at the second 02:00, a
collector writes `02:00` for the hour that has ended, or for the present.

A later bug: [a late export moved to the second pass of a repeated hour](late-export-in-repeated-hour.md).

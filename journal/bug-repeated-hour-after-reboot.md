# After a reboot in the repeated hour, forecasts were an hour early

**Found by.** A model that tested the device.

**Symptom.** With local timestamps and a file in memory, eight rows of the second 02:00 to 03:00 got the times of the
first, and replaced those rows in the history.

**Cause.** Only a step back within the file selected the second pass.

**Fix.** A file that begins in the repeated hour and has no such step is in the second pass if later rows follow it, or
if it would otherwise end before the newest known row. If neither holds, as after an outage of an hour or more that
began early in the first pass, the rows are read as the first pass until 03:00: the timestamps cannot decide it.

**Cost.** None.

**Test.** `test_reboot_in_a_repeated_hour_keeps_the_timestamps`.

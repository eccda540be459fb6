# A replaced telemetry file was read as the continuation of its earlier versions

**Found by.** A model that tested the agent with a firmware that writes an export of its newest rows at each row.

**Symptom.** Newest first with a revised last row, none of 26 new rows was forecast. With local times, 18 of 26 rows were an
hour off after the end of daylight saving time. Unchanged rows were forecast again, and a filled-in row or a short file gave
a false fault.

**Cause.** The follower concatenated all versions. The order, the repeated hour, duplicates and series were then inferred from
that concatenation, in which the oldest version could hold the "last" row.

**Fix.** Each version has its own order and pass. One that reaches the newest known row revises the rows with its timestamps,
and only changed rows are new. A version that ends earlier revises nothing: it is incomplete, or its clock may return.

**Failed attempt.** The majority of the steps gave a file of three rows the wrong order across the repeated hour. A short file
now gets the order with the shorter steps.

**Cost.** 4 bytes for each row in memory.

**Tests.** `tests/telemetry/test_replaced_files.py`.

**Second case.** Rotated files that were newest first had the same cause: with a gap between them, `evaluate` dropped the
newest file. Each is now reversed by itself (`test_rotated_file_precedes_the_current_one`).

**Regression.** A model that tested the fix rotated an hourly file between the two passes of a repeated hour, and the second
row replaced the first. A file that ends at the last known time now revises it only if its first row is a copy, and two rows
keep the order of the earlier files (`test_rotation_beside_the_repeated_hour_misdates_no_row`).

**The modification time.** A file within the repeated hour whose only row was revised was taken for the second pass. One that followed
an outage of over an hour was taken for the first. The follower now measures the delay from a new row's timestamp to the file's modification
time, and selects the pass that is within 15 minutes of that delay. Otherwise the earlier rules apply. The delay covers rows that are dated by
their start or end, late exports and a clock with an offset. Until a row has arrived after a start, it is taken as 0 if the stored interval is at
most 10 minutes (`tests/access_point/test_repeated_hour.py`). The agent's own clock would misdate a file that it reads an hour after its writing.

That costs one `fstat` for each read. A firmware that writes its rows an hour late now gets the wrong pass if the agent starts with a
new file that is wholly within that hour. A punctual one after an outage gives the same file, history and modification time.

**What stays.** A row of the second pass that equals the last known one is taken for a copy. An export of a collector that has stalled for
an hour has the same bytes and modification time, and reading it as new would invent rows. That case of
`test_file_of_one_row_has_its_pass_of_the_repeated_hour` is expected to fail. After a start, the time cannot decide a long interval
(`repeated-hour-after-reboot.md`).

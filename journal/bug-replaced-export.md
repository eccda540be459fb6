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

**What stays.** A new file that lies within the repeated hour and ends at the last known time has two readings. A revised first
row is taken for the second pass, and an equal row of the second pass for a copy, which 0.3.0 kept. Each gives the same files
as the other history. `test_file_of_one_row_has_its_pass_of_the_repeated_hour` is expected to fail.

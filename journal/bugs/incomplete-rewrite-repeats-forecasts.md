# A file that was polled during its rewrite repeated forecasts

**Found by** a model that tested the reader's fixes.

**Symptom.** A firmware rewrote its file in place with one revised row, and the agent polled before the last three rows. For 8
new rows it printed 25 lines, where 0.3.0 printed 15. It also counted rows twice and reported `wrong_dates`. It now prints 9
lines, one of them at its start.

| Cause | Fix |
|---|---|
| A file that ended before the newest row revised nothing, so one different value made it a backward clock step | It is an incomplete version if it is sorted, ends with a copy, and repeats more changes of value than it has different rows. Idle rows are no evidence |
| In a file that is newest first, a revised row directly after the part already read counted as the last row | The rows already read from that file count too |
| Only the last 256 bytes, or the last appended line, showed a rewrite. A revision of equal length before them was missed until a restart, which then read other values | The last 16,384 bytes are compared |
| After a restart in the rewrite, a revised row was new because the history had another value | The rule for an incomplete version also applies to the stored rows |

**Failed attempt.** Judging each poll by itself failed in files of over 500 rows, whose copies are discarded. The result now
holds for the rest of the file.

**Second fix.** A poll that ended exactly at a revised row still repeated its line. After a restart in a rewrite, each poll
forecast the last row so far. A store that is keyed by time, and exported up to the present, gives the same file after a backward clock
step, but then no further line follows. The follower now keeps its previous rows while a file repeats known rows and ends before the
newest one. The wait ends when the file reaches that row or is replaced, or after 30 s. At a start, the stored history has the known rows.

The test of such a store found another repeated line. After the step, two rows had the last timestamp, and the next version was
compared with the older one. It is now compared with the last.

**What stays.** A rewrite that is incomplete after 30 s repeats lines as before. A writer that has stalled and one that has finished
differ only in what they write later, so any timeout fails for one of them. A poll within the first few rows of a version, or at a start
within rows that are older than the history, can have too few copies. A revision of equal length over 16,384 bytes before the end is read at
the next start or rename: noticing it would take a read of the whole file for each appended row.

**Cost.** 16 kB of memory, and a read of that size at each poll. The first forecast comes up to 30 s later after a clock step in such a store,
and at a start within 30 s of the last write to a file that lacks stored rows. A check-in during that wait gets no assignment.

**Tests.** `tests/access_point/test_rewritten_files.py` and `test_incomplete_rewrite_with_a_revised_row_has_no_new_rows`.

**Regression**, found by a model that ran the device's tests. `bench device` failed: it restarted its agent with a file that lacked the
last stored rows, and an agent that checks in during the wait has no rows and gets no assignment. The benchmark's second run now
continues the file (`test_real_size_agent_stays_within_half_of_the_smallest_tier`).

The wait at a start also followed each power loss that had cut the file, and reported `stale`. It now needs a modification time within
30 s of the clock, and reports no fault (`test_start_with_a_truncated_file_is_not_stale`).

# Reading a logger's file again repeated the stored rows

**Found by** a model that reviewed [the fix for a logger whose clock was reset](remote-logger-loses-first-lines.md), which caused it. No release had it.

**Symptom.** A real agent stored and forecast 98 of its 100 rows a second time, in two cases:

- With `--interval-seconds`, the CSV file lost its last lines, as at a power loss, and the logger then appended one.
- A remote logger kept its file across a restart without a clock, and the file was copied as a whole after each line.

**Cause.** In the first case, the agent looked for the last line that equals a stored row. But a row of the grid has the mean of its lines, and another date.
In the second, the newest stored line had the firmware's date, so the next copy's earlier lines were all dated after it.

**Fix.** `count_stored_lines` compares a row with the mean of the lines that it covers. An export omits the stored lines that precede a backward step in the file,
whatever their dates. The same agent then repeats no row in either case.

500 random histories of resets, gaps, truncations and exports then showed that an unordered export could pass as a logger's file, and lose new rows. A file
with over a quarter of backward steps is now never read again. In all, they repeat 3,668 rows instead of 6,004 before both fixes. None loses more rows than before,
and 7 repeat more. Each of those has both a reset and a truncation.

**What remains.** A file that loses all lines after a reset no longer shows the step, so its earlier lines look new.

**Cost.** One sort of the stored dates for each export. The search no longer compares the lines whose date no row has.

**Tests.** `test_averaged_file_that_lost_its_end_repeats_no_row` and the three after it. One case is expected to fail.

# A logger that started a new file with an earlier date lost its first lines

**Found by** a model that tested the CSV reader. It was a known issue.

**Symptom.** A logger on another machine restarted without a clock, and its new file arrived with over 12 lines. Those had no forecast, and never entered the
history. The first two rows below were found while fixing this, and had no fault either.

**Cause.** Such a file looks like the start of an export, whose old lines must be ignored. Once a later line showed that it was none, they were gone.

**Fix.** The agent then reads the open file again, and stores the lines after the last one that equals a stored row.

| Evidence of a logger | Before |
|---|---|
| The file is copied as a whole after each line, at the pace of its dates, which are over a day before the newest row | Every line was lost until the clock was set |
| Its dates skip from over a day before the newest row to after it | The lines before the step were lost |
| A line is appended at the pace of its dates | The lines before it were lost |

Holding the lines in memory was rejected: a restart would lose them, and each real export would have to be held too. Storing them at once was rejected, because an
export that begins before the stored rows would then be forecast again.

**Cost.** The lines wait for the evidence, usually one row. A file that is replaced or rotated before that still equals an unfinished export, and loses them. The
day keeps an export of averaged or revised rows, which has no equal row, from being stored twice because of a short gap or the end of summer time.

**Tests.** `test_remote_logger_that_restarts_without_a_clock_loses_no_line` and the two after it. Two tests that expected the loss now expect the rows.

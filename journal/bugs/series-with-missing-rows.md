# Several series with missing rows were read as one

**Found by.** A model that tested the reader with generated files.

**Symptom.** Of 1,500 files with two or three series of 4 to 40 rows, up to 30% of them missing, 387 were read without an
error. Their rows were averaged or interleaved.

**Cause.** The test counted rows between *consecutive* rows of the other series, and each missing row removed such a match.

**Fix.** A column also names series if each label keeps a multiple of one interval, while other labels have rows within
that interval. Now 25 are read, and all but one of them have a series of fewer than three rows.

**One row.** An additional row of another label between two regular rows is now a series if the column has the name of a key, such as
`ssid` or `port`. Of 300 such files, 297 are refused instead of 3.

**What stays.** In another text column, that row equals an event that is logged once, such as `status=reboot`. 0.3.0 reads those
files, and no rule on the rows can refuse only one of the two. A device with stored rows also averages the row: one line with a default
`hostname` at a boot would otherwise end it at each start.

**Cost.** Of 3,000 files with one series of 8 to 40 rows and a random state, 19 are refused instead of 9, and 16 of those
have 8 rows. The error names both readings.

**Tests.** `test_short_series_with_missing_rows_are_named`. One case of `test_series_of_one_row_is_named` is expected to fail.

**Failed attempt.** Two rows first sufficed for a numeric column too. A client count then named series in 37 of 6,000 short
files with gaps. With three rows it does in 2, and in none with 0.3.0 (`test_measurement_that_recurs_across_a_gap_names_no_series`).

**Regression.** A model that tested this fix found that chance repeats in a text column such as `412.7 MB` named series, which
ended a working agent. Repeated labels must now cover the file, and be no more than can take turns within their interval. Of
6,000 such files, 177 were refused, and 85 by 0.3.0. Now 29 are, all of at most 8 rows
(`test_measurement_with_a_unit_names_no_series`).

**Second regression.** That limit also hid two radios that were polled in turn, if three label cells were empty. It now applies
only to labels of at most 8 rows (`test_series_that_take_turns_are_named_despite_other_labels`).

A later bug: [two rows from boots counted as a series](boot-rows-as-series.md).

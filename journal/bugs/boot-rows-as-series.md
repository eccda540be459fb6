# Two rows from boots counted as a series

This follows [an earlier fix](series-with-missing-rows.md).

**Third regression.** A model that tested clients found that two extra rows with `status=starting` named a series, because their
single gap was a multiple of the interval by chance. Two labels must now each have a gap of at most 12 intervals. Of 100 such files, 1 is
refused instead of 49, and none by 0.3.0; with three rows 7, and 65 by 0.3.0 (`test_two_distant_boot_rows_separate_no_series`).
A true series of two distant rows is now read like two series of one row.

# One corrupt date swapped day and month

**Found by.** A model that tested the reader.

**Symptom.** Rows from `3/1/2026` to `3/10/2026` and one of `13/5/2026` were read as ten months, without an error.

**Cause.** The order with more valid dates won, however few rows made the difference.

**Fix.** Dates that fit only one order decide if they are in over a quarter of the rows, or if that order has more
consecutive days, or as many and three such rows. One or two rows count as a day only at an end of the file. Otherwise the
other rows decide, and the date is an invalid row, or the file is ambiguous. Both errors name `date_order`.

**Failed attempt.** That rule alone refused 20 of 700 valid files with sparse dates that were read before: 4 July and
4 August are consecutive days if swapped. Such dates now also decide if only their order sorts the rows, and two rows
count as three if their order sorts them.

**Cost.** A file with one day up to the 12th, a gap, and one row after the 12th needs a second row or the option.
A last row that is corrupted from the 12th to the 13th equals a real first row of that day, and still decides.

**Tests.** `test_one_corrupt_date_does_not_swap_day_and_month`, `test_corrupt_date_never_decides_the_order`,
`test_first_row_of_the_thirteenth_decides_the_order`, `test_sorted_sparse_dates_decide_the_order`.

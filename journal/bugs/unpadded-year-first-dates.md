# `26/1/5` and `26-Jan-05` turned days into years

**Found by** a model that reviewed the telemetry reader.

**Symptom.** 72 hourly rows were read as 2005 to 2007, without an error.

**Cause.** The year was tried as the first field only in dates of three padded numbers.

**Fix.** It is tried in every form with a short last field, if the rows are then sorted and have more consecutive days. A file
with one day of such dates has no such evidence, and is read with the year last unless `date_order` is set.

**Test.** `test_two_digit_year_is_found_in_any_position`.

**Cost.** Monthly rows of several years, such as `01-Jan-25`, can now be ambiguous.

**One day.** No format writes a year with one digit, so `26/1/5` and `26-Jan-5` are now read with the year first
(`test_year_of_one_day_has_two_digits_and_a_note`). They had been read as 2005. In the first version, one truncated line, `21-Oct-2`,
changed the order of a followed file. Only a file's first rows count now, and only with a time of day
(`test_damaged_year_does_not_change_the_date_order`).

**Ties.** One day of `26-Oct-21`, `26.09.24` or `26/1/15` was still read with the year last, and so were some days that are not
consecutive. Every form now has the same scores, and a tie is an error that names `date_order`. The present date is no evidence,
because exports can be old, but a device's stored rows are: the two readings lie at least 364 days apart, so one within 90 days
of those rows decides. A day that equals the year is read, and leaves the order open. Two dates of different months decide nothing,
because the firmware's date can share its day with the true one.

Of 6,720 generated files in 14 forms, 94 are misread instead of 496 (0.3.0: 1,246). All 94 are
[monthly](monthly-dates-as-consecutive-days.md). The tests are in `tests/telemetry/test_dotted_dates.py`.

**Cost of that.** Without stored rows, 331 of 420 files of one day with the year last need `date_order`, instead of 104 (0.3.0: 62).
With stored rows 62 do, as in 0.3.0. No file of several whole days is refused. Two cases that 0.3.0 read need the option
too: a first day of over 32,768 cells without stored rows, and a device that starts with only a distant firmware date in its file.

A later bug: [decidable two-digit years were refused](decidable-years-refused.md).

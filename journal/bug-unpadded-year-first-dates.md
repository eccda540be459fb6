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

**What stays.** One day of `26-Oct-21` is a spreadsheet's export of 26 October 2021, and also a year-first one of 21 October 2026.
The same holds for `26/1/15`. The files are equal, and an error would refuse the common form, which 0.3.0 reads, and end an agent
on its first day. The present date is no evidence, because exports can be old. Each such file now has a note that names
`date_order`. `test_one_day_with_a_leading_year_and_a_month_name_is_not_misread` is expected to fail.

# Dates a month apart were read as consecutive days

**Found by.** A model that tested the reader with generated files.

**Symptom.** `07/03/2026`, `07/04/2026` and `07/05/2026` were read as three days of July, without an error. Of 6,000
generated files, most of them sparse, 686 were misread.

**Cause.** Any surplus of consecutive days decided the order. With day and month swapped, monthly dates have one by chance.

**Fix.** An equally valid order makes the file ambiguous if it explains the rows as well: it sorts them with a much shorter
longest step, or the days have one row each, or they are spread over months. Now 118 are misread.

**What stays.** Those 118 have several rows on the same day of consecutive months. The office hours of consecutive days
give the same file, and are far more common, so they need no option.

**Failed attempt.** Refusing whenever the swapped order also sorts the rows ended all 94 misreadings among 600 monthly files. It also
refused 76 of 600 ordinary files of 2 to 11 whole days, and 55 more of 600 with office hours, which 0.3.0 reads. An agent with a
short file would exit at each start until the 13th of a month. No narrower rule is complete: 6 March and 6 April, day first, are the same
bytes as 3 and 4 June, month first.

**Cost.** Refusals among those files rose from 480 to 1,102, and stayed at 2 of the 820 with several rows on each working
day. Up to 12 daily rows at the start of a month need `date_order`.

**Tests.** `test_monthly_dates_are_not_read_as_consecutive_days`, `test_monthly_dates_that_start_with_the_year_are_not_misread`.
`test_several_rows_on_one_day_of_each_month_are_not_read_as_consecutive_days` is expected to fail.

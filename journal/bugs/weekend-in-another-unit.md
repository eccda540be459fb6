# A day in another unit stayed in the fits if it was a weekend

**Found by** a model that recounted the cleaner's property test on 8,000 random mixtures of faults. 84 broke a bound, and
83 of those also with 0.3.0; an earlier cleaner had 11. In 10 of them, the error in the last 500 rows was 11 to 55%
higher than with the clean file. Each of those had a day in kbit/s.

**Cause.** A unit must move every quantile by a factor of 20 against all other rows. A Sunday's upper quantiles are about
50 times below a workday's, so a factor of 1,000 left less than 20.

**Fix.** A span that has ended is also compared with the same hours of the other weeks, by the same rule. No constant
changed. 42 mixtures now break a bound, none of them new, and their error is at most 6.5% higher (median 0.7%).

**Cost.** A second comparison for a rejected span. The cleaned rows of the 200 files of `wifi` and `cesnet` are unchanged,
at 8 times each.

**Two faults hid each other.** In 9 of the 42, values stayed over 1,000 times too high: a day in bit/s raised the peak that a
counter must exceed, and the counter was the highest span, which is no unit. Spans in another unit are now searched first
without the rising rows, and left out of that peak. Doing so only for rises through a night changed nothing, because resets
shorten the rises. Of 4,000 other mixtures, 1,000 of them with a unit and a counter, those with a value over 100 times too
high went from 8 to 1, and none newly broke a bound. A column with 20 consecutive rises costs one more search.

**Three faults hid each other.** A day in bit/s that was not recognized as a unit still raised that peak. The counter stayed, and
with a spike the three episodes counted as recurring load. Outlying episodes are now left out of the peak too. Of 2,500 mixtures of
three large faults in one column, 9 instead of 12 keep a value over 100 times too high. None of those or of 2,500 others newly
breaks a bound. The cleaned rows of the 100 files of `cesnet` are unchanged, at 24 times each. A column with 20 consecutive rises
costs one more search for outliers.

**Open.** Most of the 42 keep a few dozen rows of a day of zeros or Gbit/s. The 9 have two days in another unit, and fail without
their counter too. A day is no unit if its range is much wider than that of the other rows.

**Failed attempt.** Without that condition for short spans, all 9 were cleaned. But day-long events on an otherwise idle link have
the same shape, and were then removed as a unit (`test_recurring_events_on_an_idle_link_are_no_unit`).

**Tests.** The examples of `test_mixture_of_faults_leaves_few_wrong_values_and_the_newest_day_intact`,
`test_day_in_bits_is_removed_beside_a_counter_with_resets`, `test_three_large_faults_of_one_column_are_removed` and, expected to
fail, `test_two_busy_days_in_bits_are_removed`.

# A holiday or an opening was a change of unit, and forecasts were far too high

**Found by.** The holiday was known. A model that tested devices found the broken bound.

**Symptom.** A holiday at a thousandth of the load was named `unit_change`, and its first hours were forecast far too
high. After an empty office came into use, a nightly job of 20 Mbit/s was forecast at 19,911.

**Cause.** There were three. The rule for units looked at one column's quantiles alone. The bound of 3 times the highest
row used converted rows. And the high forecasts of the holiday came before any name: every fit predicts a return to the
old level, and `compute_change_shares` needs most of a day to notice.

**Fix.**

- A jump is load if a daily job keeps its size across it, or if a count, such as of clients, has moved the same way by
  the fourth root of the jump against the same hours a week apart. A first attempt used a factor of 3 for any jump.
- A converted column keeps its recorded range, which bounds all three forecasts and the rows of the schedule.
- The forecast is persistence while 3 rows are below a third of every nonzero level from before the last day. For a
  generated office, the first 6 hours were forecast 119 times too high in the geometric mean, and now 1.1 times.

**What stays.** Dividing a column by 1,000 gives the same rows whether a holiday or a collector did it. Without a count or
a job that differs, no rule can name one and not the other. The forecasts are then right, and only the name is wrong. A
job's first run after a false conversion can be forecast at up to 3 times the highest row, or be missed.

The tests show that no fix exists: `create_holiday(False)` and `test_new_unit_on_a_weekend_is_converted` both divide the
load of a generated office by 1,000 and change nothing else. From the same row on, they give equal rows and expect opposite names.

**Cost.** A real change of unit in a week in which a count changes that much is not converted. Of 800 changes injected
into 100 CESNET hosts, 0.3.0 converts 621, the first attempt 589 and this rule 606. After a real change
to a smaller unit, no forecast exceeds 3 times the highest row that was written in it.

**Test.** `tests/forecasting/test_false_unit_changes.py`.

# An overrun of the budget was hidden

Found by a model that tested the dashboard, and an earlier review. A device at 161% of its budget read 100%, and an
overrun on the wire looked like a spent budget.

**Cause.** The share capped the metered bytes at the budget. And a meter above the budget permits no contact, so the
day's ledger never has that count.

**Fix.** Shares are not capped. The next day's first check-in carries the final count, which the gateway compares with
the largest budget of that day. An excess is a warning. Days with lost state are exempt, because such a meter starts at
the budget.

**Cost.** Three more integers in each device record. The meter is an upper bound, so a warning can have no overrun on
the wire behind it. One that the meter has not counted stays invisible.

**Tests.** `test_overrun_that_the_next_day_reports_needs_attention`,
`test_meter_above_the_budget_is_an_overrun_on_the_same_day`.

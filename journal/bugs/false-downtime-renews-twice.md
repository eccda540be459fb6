# A reboot with clocks ahead renewed the budget early twice

**Found by** a model that read the coordinator, in the clock's test model. After a reboot at noon with clocks 30 hours ahead, and
their correction, one UTC day had three budgets.

**Cause.** The new day seemed 18 hours old. It counted as regular, so the correction did not extend it, and it ended 6 hours later.

**Fix.** A step back on a day that began in the downtime extends that day to a midnight of the corrected clocks.
A false midnight before the correction cannot be told from a true one.

**Failed attempts.** Any step back after an outage failed the property test. Any step back on the day of a boot lost a whole budget
if it spanned midnight, as a model that tested it showed on real nodes. Its own condition, a step to before the day's start,
[missed late corrections](late-correction-renews-early.md). The figures below are of that condition.

**Cost.** After a true outage across midnight, a wrong step back into the previous day that outlasts the next midnight can withhold
one budget: 26 of 200 modelled cases, against none. Two surplus budgets fell from 45 of 200 cases to none.

**Tests.** `test_corrected_reboot_with_clocks_ahead_renews_the_budget_early_once` and
`test_step_back_across_midnight_after_a_correct_reboot_delays_no_renewal`.

# A late correction of the clocks left a second early renewal

**Found by.** A model that tested [the fix of the second renewal](false-downtime-renews-twice.md).

**Symptom.** A node rebooted with its clock ahead, and was corrected after the true midnight. It renewed the budget at 23:59 and again
at 00:15. In a model of the clocks, a correction in several steps did the same.

**Cause.** Only a single step to before the day's start extended a day that began in the downtime.

**Fix.** Any step back extends such a day to a midnight.

**Cost.** After a true outage across midnight, any wrong step back on that day that outlasts the next midnight can withhold one budget.
A model that tested the fix saw that in 184 of 500 modelled histories instead of 13, and in 178 instead of none if a wrong step forward precedes a small one back.
Three budgets after a stepwise correction fell from 112 to 21 of 500. The original script then renewed once on a real node.

**Test.** `test_late_or_stepwise_correction_after_a_reboot_adds_no_early_renewal`.

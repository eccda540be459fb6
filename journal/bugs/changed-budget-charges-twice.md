# A changed budget charged an interrupted download twice

**Found by** a model that tested the device's budget. An agent was killed in a download, and the budget rose from 40,000 to 70,000
bytes before its restart. The ledger charged 4,778 bytes for 2,389. 0.3.0 does the same.

**Cause.** If a check-in has the reserve or the segment size of another budget, the gateway sends the budget alone. The agent
took that reply for the end of its transfer, and asked for the same parts under the next number.

**Fix.** After such a reply, the agent keeps the number of a charged transfer. Older agents still use the next one.

**Cost.** That contact gets only the charged parts, so the device uses a raised budget one contact later. If the day ends before
the repeat, it costs one more check-in.

**Regression**, found by a model that reviewed the fix. If the backlog exceeded the old budget, that contact was on the next day:
after a rise from 40,000 to 1,000,000 bytes, the device used 48,175 wire bytes on that day, against 467,803 before. The gateway had
deferred the device to the day's end, and kept that time. It now cancels the deferral at the first check-in with a higher budget.
The device then used 597,735 bytes (one run each).

**Tests.** `test_download_is_charged_once_if_the_budget_rises_before_its_repeat`,
`test_raised_budget_is_used_on_the_day_of_a_repeated_download`.

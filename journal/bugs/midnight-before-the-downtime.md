# A downtime of seconds renewed the budget

**Found by** a model that tested the core. All nodes rebooted 30 hours ahead and were corrected, and then rebooted an hour behind.
The second correction renewed the budget again, although its downtime of 10 s had no midnight. 0.3.0 does not.

**Cause.** [An earlier fix](wrong-clocks-renew-budget.md) ends the day at the last midnight since its start. A day that the
first fault has made irregular already contains one.

**Fix.** The clock's record has the time of the shutdown, and only a later midnight counts.

**Cost.** One optional field.

**Test.** `test_late_downtime_ends_no_day_at_a_midnight_from_before_the_reboot`.

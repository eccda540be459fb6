# A contact that made up for a missed one could delay a rollback beyond 6 hours

**Found by** a model that fixed [the sites' intervals](site-settings-delay-a-rollback.md).

**Symptom.** With 4 contacts a day, the next contact after a late one was up to 9 hours away. With 5, it was over 7.

**Cause.** A device skips a regular slot that follows within half a period, which leaves up to 1.5 periods. Only sites with their own settings had a bound.

**Fix.** The bound applies to every device whose period is at most 6 hours. It keeps the regular slot if the one after it would be too late.

**Cost.** In fleets with a period of 4 to 6 hours, a late turn no longer always replaces the next one. If the missed turn was on the previous day, the device has one more
than the plan pays for, and a tight budget can narrow or defer the day's last one.

**Test.** `test_contact_that_makes_up_for_a_missed_one_is_within_6_hours_of_the_next`.

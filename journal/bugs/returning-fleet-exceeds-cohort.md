# A returning fleet exceeded the cohort

**Found by.** A model that tested gateways with scripted devices.

**Symptom.** After an outage of all but 8 of 3,000 devices, all 2,992 got an assignment at once.

**Cause.** The leader had reduced the plan to 8 devices. Turns did not expire, because that plan fits into one cohort. Expiry alone would not have been enough:
all ranks wrap around the small rings, so each slot schedules a large part of the fleet, and books it again for the next period.

**Fix.** Expiry counts the enrolled devices. Under a reduced plan, overdue and new devices form groups of at most half a cohort, one for each period, and each
books its next contact in its group's period, [at most 3 hours later than usual](return-group-delays-rollback.md). In one run of the same case, 1,122 devices got an assignment.

**Cost.** If few of a large enrolled fleet take part, a new or overdue one of them waits for its group. A device that has returned follows the reduced plan,
so the bound needs the leader to count the participants again within about two periods.

**Test.** `test_fleet_that_returns_to_a_reduced_plan_does_not_exceed_the_cohort`.

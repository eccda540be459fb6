# A device's wait for its return group could exceed the 6 hours of a rollback

**Found by** a model that read [the fix for returning fleets](returning-fleet-exceeds-cohort.md), before its release. It was shown in a test of the gateway's decisions, not on running nodes.

**Symptom.** Under a reduced plan with a contact every 4.8 hours, a new device was told to return after 6.3 hours. The planner gives such periods to 1,000,000 enrolled devices
of which 600,000 take part. By the code, the wait could reach 8 hours.

**Cause.** A new or overdue device skipped up to 3 hours, and then waited for its next regular slot, which can take a whole period.

**Fix.** The skipped time and a period together stay within the 5 hours between two contacts.

**Cost.** With periods above 2 hours, more of a returning fleet makes its second contact before its group's period. The leader counts the participants again far sooner.

**Test.** `test_device_that_joins_a_reduced_plan_keeps_the_interval_of_its_contacts`.

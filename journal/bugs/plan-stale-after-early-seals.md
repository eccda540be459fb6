# After a staggered start, the automatic quorum stayed at 1

**Found by** a model that tested the device. 0.3.0 has it too.

**Symptom.** 2 of 8 agents started first. 27 versions after the other 6 had joined, the plan was still for 2 devices.

**Cause.** With a fixed round length, the leader counted the participants only at a deadline. A round that seals early reaches none.

**Fix.** While the plan omits devices or training waits, each early seal is followed by a count. With the same real agents, the plan
had a cohort of 8 and a quorum of 3 at the first check, 28 s after the 6 had started.

**Cost.** One scan for each such seal, within the 2% of the leader's time that scans may take.

**Test.** `test_plan_follows_returning_devices_whose_rounds_seal_early`. Its case of a new fleet failed before.

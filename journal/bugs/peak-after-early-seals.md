# A remnant trained alone if all earlier rounds had sealed early

**Found by** a model that tested access control of 0.3.0.

**Symptom.** With 2 of 7 devices left, the automatic quorum was 1 instead of 4.

**Cause.** Only a scan at a round's deadline counted the peak. A round whose cohort is complete never reaches it.

**Fix.** After an early seal, a scan raises the peak while it is over 10% below the enrolled devices and its maximum. It
leaves the participant counts and the scan at the deadline alone.

**Cost.** At most one more scan per round, until the peak is reached.

**Test.** `test_remnant_waits_although_all_rounds_of_the_fleet_sealed_early`.

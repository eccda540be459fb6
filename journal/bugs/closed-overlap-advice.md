# Closing an overlap advised closing it

**Found by** a model that read the fixes of access.

**Symptom.** After `remove-node`, `rotate cluster-secret --overlap-only --overlap-days 0` said that the old secret opens devices until
the current second, and advised running the same command.

**Cause.** The text depended only on the retired secret's flags.

**Fix.** Every rotation without an overlap says that no old secret can be exchanged. It costs nothing.

**Test.** `test_closed_overlap_is_reported_without_advice_to_close_it`.

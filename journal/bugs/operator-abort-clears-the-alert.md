# An operator's abort cleared `SparsefedRolloutAborted`

**Found by** a model that read the code of the rollouts.

**Symptom.** After the evidence had aborted a candidate, `rollout abort` of any later rollout ended the alert without a promotion.

**Cause.** The alert looked only at the last decision, and an operator's abort raises none.

**Fix.** It skips operators' aborts. That costs nothing.

**Test.** `test_operator_abort_does_not_clear_the_alert`.

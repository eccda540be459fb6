# An abort or a gate setting ended a promotion

**Found by** two models, one that checked recorded histories and one that tested rollouts.

**Symptom.** After a promotion, an abort of a later rollout or `configure --gate auto` sent the fleet to the head, which could be the aborted
candidate. A manual promotion of the gate's candidate held for 4 hours instead of a day.

**Cause.** The promotion's day existed only as the record's `due_time`, which `end_rollout`, `cancel_rollout` and `set_gate` each overwrote.
`end_rollout` held the gate only for an operator's abort of its candidate.

**Fix.** The end of a rollout never moves `due_time` back, and any decision of an operator on the gate's candidate holds for a day. `auto` and `on`
leave `due_time` alone while a version serves. `off` must tell a promotion from the gate's own schedule, so the record has `promotion_end_time`.

**Cost.** `--gate off` no longer ends a promotion: a pin or another promotion overrides it. After a change from `on` to `auto`, a small fleet returns
to the head when the next candidate would be due. The record gains an optional field.

**Tests.** `test_abort_returns_to_the_promoted_version_for_the_rest_of_its_day`, `test_gate_setting_does_not_end_a_promotion`,
`test_operator_decision_on_the_candidate_holds_the_gate_for_a_day`.

# A version was sealed under outdated settings

**Found by** a model that checked recorded histories. It stalled the leader at a deadline, and raised the quorum or
paused through another node. The version was sealed and published with the old quorum.

**Cause.** The decision read the head and the control record, and the transaction compared only the head. So did the
publication before a rollback.

**Fix.** Every change of the head compares the control record too. Each enrollment rewrites that record, and a failed
publication costs a replay, so publications and gateway commits use `transact_under_control`: after a conflict, it
tries again if the new record has the values that the decision used.

**Cost.** One more comparison in each transaction, and one more read after a conflict. A seal is decided again after any
change of the control record, and a publication after a change of the recipe.

**Tests.** `tests/coordinator/test_concurrent_settings.py`.

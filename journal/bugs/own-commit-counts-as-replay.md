# A gateway counted its own second decision as a replayed download

**Found by** a model that tested the core. A voter was killed while a gateway committed a check-in. The agent got `over_budget`
with a part of its download, and slept until midnight at 51% of its budget.

**Cause.** After a commit with an unknown outcome, the gateway decided again. It read its own record, so the check-in looked like
[a repeat whose meter had not grown](replayed-download.md).

**Fix.** If the record equals that of an earlier attempt of the same request, the gateway returns that attempt's reply. It does
so only after a failover: at first, four concurrent copies of a check-in shared one repeat
(`test_concurrent_copies_of_a_check_in_are_separate_repeats`).

**Cost.** That reply is as old as after a slow commit. If another request has changed the record meanwhile, the gateway still
decides again.

**Test.** `test_commit_with_an_unknown_outcome_is_not_a_replayed_download`.

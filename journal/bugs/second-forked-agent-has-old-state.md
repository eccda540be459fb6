# A second forked process ran the agent with outdated state

**Found by** a model that tested [the agent's lock](orphaned-worker-keeps-lock.md). A parent stayed in `open_agent`, and forked a new
process for `run_agent` after the first had died. The second lost the residual and the day's budget. 0.3.0 does the same.

**Cause.** It inherited the state that the parent had loaded before the first one trained.

**Fix.** A process records the meter at the end of `open_agent`'s loading and of `run_agent`, instead of at a fork. On both sides of a fork,
`run_agent` raises `InputError` if the meter differs.

**Cost.** Such a program must call `open_agent` in each child.

**Tests.** `test_process_that_is_forked_after_a_contact_of_another_one_does_not_run`,
`test_process_that_is_forked_after_a_run_of_its_parent_runs`, `test_parent_does_not_run_after_a_contact_of_its_child`.

# An accepted budget was too small for any assignment

**Found by** a model that reviewed the code. With one tensor of 450,000 parameters and 8,800 bytes a day, the first check-in
got `over_budget`.

**Cause.** The planner priced a contact with the expected size of an upload. A gateway needs room for its bound, beside the
meter's margin.

**Fix.** `init`, `configure` and `replace-model` also check the gateway's sum (`check_upload_budget`). The check is not in
`create_plan`, which leaders call with settings that an earlier release has accepted.

**Cost.** That model now needs 9,074 bytes instead of 8,139.

**Test.** `test_smallest_accepted_budget_trains`.

# With half of the nodes stopped, a reboot left the time behind

**Found by** a model that tested the core, by reading. Repeated with three voters, three stopped nodes without a vote, and
five hours of downtime: `status` stayed five hours behind, and budget days ended at 05:00 UTC.

**Cause.** Downtime and midnight need a majority of all nodes' clocks, which never existed, although the cluster served.

**Fix.** A node without a vote that the leader has not reached for 10 minutes no longer counts. Counting only voters was
rejected: two wrong voters of five nodes would [renew the budgets](wrong-clocks-renew-budget.md) while the others boot.

**Cost.** Such a cluster is behind for 10 minutes after its start, and longer if the leader changes meanwhile. Wrong clocks on
most of the running nodes then count as a majority.

**Test.** `test_only_non_voters_that_stay_unreachable_leave_the_majority_of_the_clocks`.

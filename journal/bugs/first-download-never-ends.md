# A first download started again every third day

**Found by** a model that tested the gateway. After the fleet's budget was lowered to 10,000 bytes, a new device needed more days for its first 20 kB than its target stayed
among the newest 1,024 versions. It had version 0 after 10 days.

**Cause.** Only sites' budgets were checked against the retention window, and only with the size that their own plan would produce.

**Fix.** The window also covers twice the days that the largest possible first download takes on the smallest budget, up to 16,384 versions (`count_download_versions`).
Refusing the budget was rejected: it would not help a cluster that has it already, and an operator must be able to lower a budget.

**Cost.** More retained deltas and snapshots, only where the narrowest slice can exceed a day's download. Beyond 16,384 versions, the download still starts again.

**Test.** `test_retention_covers_a_first_download_after_the_budget_was_lowered`.

# At a site's smallest budget, a first download could start again forever

**Found by** a model that tested the device, by reading. A run of the gateway's download planner confirmed it, with
versions that use their move limit at random. With 1,625,000 parameters on 100 kB or 16,250,000 on 1 MB, and a model 30
days old, a new device at the site's minimum had no complete shell after 20 days. It was not run on a real cluster.

**Cause.** A partial download is dropped once its version leaves the window of 1,024 versions, which is 2.1 days at the
normal pace. The minimum paid only for a day's versions, and a first download can be 10 times that if the budget is small
for the model.

**Fix.** The minimum also pays for the inner shell of a model that is a year old within that window.

**Rejected without a trial.** Retaining the version of every unfinished download. One absent device would hold back
garbage collection.

**Cost.** For 3,000 devices, the minimum of those two fleets rose from 24,629 to 54,019 bytes, and from 191,534 to 482,389.
It is unchanged for 65,000 parameters on 40 kB, 162,500 on 100 kB, 1,625,000 on 1 or 10 MB and 16,250,000 on 10 MB. Stored
budgets stay.

**Outer shells** get only the bytes that the inner ones leave, so a site near its minimum keeps a narrow width. At the
fleet's budget, the window left at least twice the size of a year-old outer shell in each of those seven fleets (computed).

**Test.** `test_smallest_site_budget_finishes_a_first_download`.

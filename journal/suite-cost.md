# The cost of the test suite

The suite takes 34 to 40 minutes with six workers on 8 cores, and about 10,000 CPU seconds. The goal is 30 minutes. Figures are CPU seconds on a loaded core.

| Fixed cost | Measured | Decision |
|---|---|---|
| Each day of `test_budget_under_faults.py` trained its own model | 4.3 to 4.7 | It is trained once per process and copied. A day then took 1.9 to 2.0 |
| The copy's leader replayed 14 versions | 1.7 | The copy has a checkpoint. A day takes 0.23 to 0.26 |
| A node's imports, at every start | 0.76 to 0.93 | Unchanged. No package dominates: 396 own modules, aiohttp and NumPy lead |
| Garbage collections during those imports | 0.02 to 0.16 in five pairs | Unchanged. Disabling them costs each node 2.4 MB |
| aiohttp's loading of the system's certificates | No difference in three pairs | Unchanged |
| Numba's compilation at a node's start | None below a million parameters | Unchanged |

About 70 days and tests use that model, so the first two rows save about 300 CPU seconds, or 3% (computed). The whole suite was not timed again.

**What stands in the way.** The rest is node starts and simulations. The workers use only 60% of the cores, so a seventh would be the largest gain. It was not added, because
[overloaded nodes declare themselves slow](bugs/tests-that-failed-by-chance.md), and one failed test costs more than five minutes.

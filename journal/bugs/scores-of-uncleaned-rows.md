# `evaluate` and `simulate` scored forecasts that no agent emits

**Found by.** A model that tested forecasts.

**Symptom.** One row of 4294967295 turned a fleet's gain from 3.7% into -5.9%. The agent forecast 12.65 from that row,
and `forecasts.csv` had 4.29e9.

**Cause.** The simulator cleaned every 6 hours, so an origin row was nearly always raw. Outcomes, the onset margin and
the baselines used raw rows. It also fitted to 12,096 rows, where an agent keeps 28 days or its tier's limit, and never
used the short-term guard.

**Fix.** Each origin sees the rows as `clean_telemetry` returns them at that row. Outcomes and baselines lose the faults
that an agent has named one row later; a bounded outlier is traffic, and stays. Fits have the agent's row limit, and the
short-term guard applies for 12 rows. A file whose first fit would fall into the test period is not scored.

Cleaning at every row takes 0.7 to 1.5 ms a row. So blocks of 12 rows are skipped if both ends are clean and no row is
suspect. A verdict that starts and ends inside such a block would be missed. On 25 `cesnet` hosts, none of 50,300
origins differed from cleaning at every row.

Fits still stayed frozen in the test period: see [bug-frozen-fits.md](frozen-fits.md).

**Cost.** The replay took 0.6 s a host for 2,016 test rows, on a loaded machine. With 42 days of history, the row limit
raised the error without a version by 0.4% on those hosts. The figures of `docs/performance.md` were not measured again.

The search for faults first cleaned all earlier rows at each block, which delayed the start of a 100-day run by 3.3 s a
device. It now cleans only the rows that an agent keeps. Preparing 6 such devices fell from 23.4 to 13.4 s under a profiler.

**Test.** `tests/simulation/test_agent_parity.py`, `test_row_that_an_agent_removes_hardly_changes_a_score`,
`test_file_that_starts_in_the_test_period_is_not_scored`.

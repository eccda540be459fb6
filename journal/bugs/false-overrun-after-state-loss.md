# A device that had lost its meter was reported as an overrun

Found by a model that tested the fix in `hidden-budget-overrun.md`. An agent that moved 19 kB in a day was recorded as
having exceeded a budget of 20 MB.

**Cause.** A lost or restored meter is set to the budget, and then adds its last exchange. The ledger excused that only if
it had recognized the loss. It did not after a change of the budget, or in a day's first check-in.

**Fix.** The ledger notes whether the day's last counted check-in may be of such a meter. The next day's report of that
day is then not compared with the budget.

**Cost.** `Ledger` has a new field. A real overrun is missed if the day's last check-in had no dated bytes, as a device's
very first one.

**Tests.** `tests/device/test_overrun_reports.py`.

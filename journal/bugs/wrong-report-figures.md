# Wrong figures of `evaluate`, `simulate` and `report`

**Found by.** A model that tested forecasts. The withdrawn threshold was known from reading.

| Symptom | Cause | Fix |
|---|---|---|
| In bit/s, the regression had a gain of 6.7% over itself | Its row and ridge were fitted at scale 1, and scored at `gain_scale` | Both are fitted at `gain_scale` |
| A seeded version 0 seemed to help | `evaluate` used weights that agents ignore | It counts only if it differs from the seeded weights |
| Rotated files gave -5.1% instead of 5.8% | Only `FILE` was read | `FILE.1`, `FILE.2` and so on are read too |
| `median_lead_seconds`, `overhead_share` and `median_updates_per_day` were 0 without a sample | Defaults of 0 | `null` |
| A report dropped a withdrawn threshold at midnight, and an agent at its next contact | The replay had no contacts | Each change applies half a contact period later |
| One shard's `forecasts.csv` lacked the fleet's threshold | Only a merge applied it | The shard and `report` always apply it |
| A report used an earlier run's `shard.json` or `forecasts.csv` | An attached shard left them | A shard deletes them at its start |

**Cost.** The regression's and ridge's `log_rmse` change where `gain_scale` is not 1. An invalid rotated file is now an
error. `shard.json` has a new optional field. The test period has no real contacts, so the delay is a mean, and
`evaluate`, which has no plan, uses none.

**Test.** `tests/simulation/test_evaluate.py`, `test_report_figures.py` and `test_attached_shards.py`.

# Baseline

Commit 5347c15933441431fcf7bbb61fd8d9479151bcb1 is the first complete version of the main job, and the
last commit before the merge, batching and transport were optimized. Later speed figures are compared
with it.

## What was checked

| Requirement | Result |
|---|---|
| `make demo` in a fresh clone | 400 devices on 3 nodes, 187 versions, no violation. 116 CPU seconds; 182 s on two cores that other work also used (load average 155). |
| Every tier better than persistence | 0.353 / 0.368 / 0.400 against 0.495 / 0.513 / 0.552. Ridge: 0.422 / 0.434 / 0.475. |
| Budget | At most 32,558 of 40,000 wire bytes per device-day. |
| CESNET (two minutes earlier, at 697d7ef) | 0.522 against persistence's 0.694. |
| Separate device process, gradients against PyTorch, exact mixed-width merge | Their tests pass. |
| Installed from a wheel and a git URL | Checked within minutes of this commit, not on it: 0.356 against persistence's 0.498. |
| `make test` | **823 of 824 tests pass.** |

The failing test injects a defect by a private name that this commit had just renamed, so the defect
had no effect and the audit rightly found nothing. The product is not affected. A second defect test
passed or failed with the planner's slack until 3266943. We saw no fully green run
before the optimizations, and the first one that we confirmed in a fresh clone is d409fe0. We name the earlier
commit because a baseline that contains the optimizations would say nothing about them.

## Figures

Three alternating runs with d409fe0 on an otherwise idle 32-core AMD EPYC VM. Medians, with the worst
run in parentheses.

| | Baseline | d409fe0 |
|---|---|---|
| Budget-days to target, 4,000 devices, seeds 1 / 2 / 3 (real training) | 0.167 / 0.125 / 0.125 | 0.083 / 0.083 / 0.083 |
| `bench round`, 5,000 real-size updates on 3 nodes: updates per second | 291 (258) | 1,111 (1,062) |
| Coordinator CPU seconds | 133.4 (135.3) | 30.5 (33.9) |
| Seal to publication, seconds | 10.3 (12.2) | 0.63 (0.85) |
| Acknowledgement p99 at saturation, seconds (256 and 1,536 concurrent contacts) | 0.39 (0.40) | 0.74 (0.79) |
| Peak RSS per node, MiB | 1,689 (1,722) | 1,519 (1,546) |

The same comparison with 06a07b8:

| | Baseline | 06a07b8 |
|---|---|---|
| Budget-days to target, seeds 1 to 5 | 0.167 / 0.125 / 0.125 / 0.125 / 0.125 | 0.083 / 0.083 / 0.125 / 0.083 / 0.083 |
| Updates per second | 319 (311) | 1,536 (1,437) |
| Coordinator CPU seconds | 121.5 (124.0) | 24.0 (25.3) |

The recipe did not change between d409fe0 and 06a07b8. Seed 3 misses the target narrowly after two
hours, as it had in one earlier run.

## The ridge baseline of reports

Per device, fitted on all rows before the test period. Inputs: the last 12 rows of every feature and of the target,
log-scaled and standardized, and the sine and cosine of the time of day. The penalty is the best of 1, 10, 100 and
1,000 on the last quarter of those rows. Like the model, it forecasts no negative value until the target has had one.

## Rules and constants in 0.4.0

The quality figures of `report.json`:

| Key | Definition |
|---|---|
| `gain` | `1 - log_rmse / baselines.regression.log_rmse`, on the same devices: 0.09 is a 9% lower error. Both errors, and the regression's fit, use `target / gain_scale`. |
| `gain_scale` | `target_scale`, or else the power of 1,000 nearest to a typical device's own scale. The gain is thus the same in bit/s and Mbit/s, unlike `log_rmse`. |
| `worse_device_count` | Devices whose error, as in `gain`, is over 5% higher than that of their reference regression. |
| `log_rmse` | RMSE of `log1p(target)`, pooled over the rows of all devices, for the model that each device holds. |
| `onset_log_rmse` | The same, only at surge onsets. `surge_margin` replaces the default margin. |
| `tiers`, `worst_sites` | The same figures by tier, and for the tenth of sites with the highest `log_rmse`. |
| `baselines.regression` | The reference regression (`forecaster_format` 1), fitted in `gain_scale` on each device's rows up to each origin. It never changes. |
| `baselines.alone` | The same agent without any version. The fleet's benefit is the gain above this. |
| `baselines.persistence`, `baselines.seasonal_naive` | The target at the origin; and one day earlier, where that exists. |
| `baselines.ridge` | A ridge regression per device on the last 12 log-scaled rows of every column, with the target in `gain_scale`, and the time of day. Its penalty (1 to 1,000) is chosen on the last quarter of the training rows. |
| `surges.onset_recall`, `surges.false_alarms_per_day` | As in monitoring, for the final models. |
| `surges.median_lead_seconds` | From a correct flag until the target first exceeds the onset threshold. |
| `surges.upper_forecast_coverage` | The share of nonzero targets at or below `upper_forecast`. |
| `surges_alone` | The figures of `surges` for the same agent without any version. |
| `surges.baselines` | The recall of a threshold on persistence and on ridge at the flag's false-alarm rate. Each gets the best of three rules, chosen on the test period: a multiple of the margin, of the onset threshold, or of a local threshold that had `false_alarms_per_day` before the test period. |

The policies of `congestion`:

| Key | Ranks by |
|---|---|
| `fleet`, `alone` | `congestion_probability`, with the final model and without a version. An own model ranks by its forecast divided by the capacity |
| `reactive` | The best of 16 rules on the load divided by the capacity, chosen on the test rows: its maximum over 1, 2, 3 or 6 rows, or its exponential mean at one of six rates, with or without a limit of 1.5. `reactive_rule` names it |
| `never` | Nothing is wide |

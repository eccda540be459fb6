# The scale of the target

## Problem

Formats 1 and 2 minimize the error of `log1p(target)`. In Mbit/s that ignores idle noise. In bit/s, a step
from 0 to 1,000 bit/s weighs as much as one from 1 to 1,000 Mbit/s. On `wifi` in bit/s, the fleet was
worse than persistence when scored in Mbit/s (0.124 against 0.115), its total was 20% too low, and its
report showed a gain of 3.7%.

## The default scale

P6 forbids a scale from pooled rows, so each device takes one from its own. Gains in percent, scored on
`log1p` of each file's unit, with a central network and the guard
(`python -m experiments.target_scale SOURCE SPLIT`). "Inner" is a split inside the training period.

| Scale | `wifi`, inner | `wifi`, test (total) | `cesnet`, inner | `abilene`, inner | Generator, inner |
|---|---|---|---|---|---|
| 1, the scoring's own | 8.8 | 8.4 (1.00) | 0.8 | 2.7 | 12.1 |
| 0.3 x mean | 1.7 | 7.3 (0.90) | -1.9 | 2.5 | 12.2 |
| Mean | 4.1 | 8.0 (0.94) | -4.6 | 1.7 | 10.9 |
| 3 x mean | 4.7 | 6.9 (1.00) | -9.2 | 0.1 | 7.9 |
| 0.3 x root mean square | 5.4 | 8.7 (0.95) | -5.3 | 1.9 | 11.2 |
| 0.5 x mean of nonzero rows | 6.3 | 8.0 (0.96) | -3.2 | 2.1 | 12.0 |
| 0.08 x their 98th percentile | 6.5 | 8.7 (0.96) | -5.0 | 1.8 | 11.2 |
| **0.2 x their 90th percentile** | 6.8 | 8.0 (0.97) | -2.0 | 2.5 | 11.5 |

About 20 rules were tried, and the test period of `wifi` was visible in that comparison. The chosen one is
near the best on every inner split, and no single row moves it. The mean was the first guess; it is
tiny on a link that is mostly idle, and follows bursts on a heavy-tailed one.

The final factor is 0.24. In `sparsefed simulate` on `wifi`'s test period, 0.2 gained 8.0 and 8.3 with
two seeds, but their totals were 0.922 and 0.946 of the true one; 0.3 gave 7.3 and 7.5, with 0.954 and 0.971.

No rule matches the scoring's own scale, and on `cesnet` every rule loses to a regression that is fitted
on exactly the scored loss. Which load matters is a preference, and not in the data. So `target_scale` is a
setting, and the published figures use 1.

A smaller scale for links that are rarely idle does not repair `cesnet`, whose median link is idle in 65% of
its rows. Federated, seed 101, real sets on inner splits:

| Scale of a link that is never idle | `cesnet` | `wifi` | `abilene` | Generator | `sessions2` |
|---|---|---|---|---|---|
| Unchanged | -2.3 | 6.7 | 2.2 | 9.0 | 2.2 |
| 0.01 x the 90th percentile | -0.8 | 6.5 | 2.0 | 9.6 | -0.4 |
| 0.5 x the 10th percentile | -0.8 | 6.2 | 2.5 | 9.1 | -1.3 |
| 0.05 x the median | -0.7 | 6.2 | 2.2 | 9.1 | -1.0 |

Another option was a fleet-wide scale that is learned through updates. It was not built: the loss depends on the
scale, so training has no criterion for it.

## What a report shows

| Option | Why not |
|---|---|
| Keep everything on `log1p(target)` | In bit/s a good forecast then shows a large loss |
| Put every figure on a scale from the data | `baselines.regression` and `log_rmse` would change their definitions |
| Each device's own scale | Idle devices would weigh as much as busy ones, and no published figure would be comparable |

So `log_rmse` keeps its definition, and only the gain uses `gain_scale`: `target_scale`, or the power of
1,000 that is nearest to the median device's scale. The reference regression is fitted again in that
unit, because the one in bit/s is an easy opponent. For a fleet near the midpoint of two powers, a small change of the
data can change `gain_scale`; the report states it.

## The upper forecast

It added a multiple of the recent change on `log1p(target)`, without a bound: 74,957 on a file whose peak is 8.
Its calibration counted idle rows, which any forecast covers. It now uses the device's own scale in every
format, calibrates on active rows, and ends at 3 times the highest row. On `wifi`'s training period:

| Weight of the weekly mean change | Coverage of nonzero rows | Pinball loss | Above the file's peak |
|---|---|---|---|
| 0.1, as before | 89.9% | 0.0542 | 12.6% |
| **0.5** | 89.8% | 0.0470 | 10.1% |
| 2 | 90.0% | 0.0414 | 7.1% |

A weight of 1 already adapted too slowly: after the volatility tripled, it covered 86.7%.

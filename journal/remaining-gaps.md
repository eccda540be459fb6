# Format 4: the remaining gaps and their limits

[The quantile branch](quantile-branch.md) missed most of its aims by a little. This entry has what was tried next, with that entry's
method: settings were chosen on inner splits. `builtin` has 48 scored devices here, and `wifi` three seeds unless stated.

## The limits

Central training on the same inputs shows what a fleet can reach. The first row is all weights of the branch, tuned with Adam for
the best of four step counts, alone or in an equal mix with the guard's forecast.

| Inner split | `wifi` | `cesnet` | `abilene` | Minutes, `builtin` |
|---|---|---|---|---|
| The branch, trained centrally | 6.2 | 0.74 | 2.53 | 20.6 |
| LightGBM on 400 devices, with the capacity as an input | | | | 23.4 |
| The fleet, before this entry | 6.4 | 0.41 | 2.42 | 18.9 at 0.1 days |

So training is near its limit on `wifi` and `abilene`, and no model here reached the aim of 25% on `builtin`. Only better inputs or a
better prior can help, and [those tried](pretraining.md) helped little.

## What helped

**A burst after a quiet day was forecast to last.** The rule for closures compared the day's mean load with the predicted changes,
and one burst hardly raises that mean. It now also counts the present load: 0.14 points on `cesnet` and 0.04 on `wifi`.
Persistence at a new low level costs 0.09 on `abilene`, in 26 rows of outages, and stays because of holidays.

**The trained part is scaled by a device's evidence.** A device that is 5% worse than without a version has one or two bursts that
decide its error. The model's prior share and the correction of the mean now start at 0 and grow with the effective number of rows.
Evidence beyond one standard error moves the share either way. *Worse* counts half periods, which have fewer bursts.

| After a day | Gain, `wifi` | Worse, % | Gain, `builtin` at 0.1 days |
|---|---|---|---|
| A prior share of 0.5 to 0.85 | 6.36 | 4.0 | 13.67 |
| 0 to 0.9, and the scaled correction | 6.28 | 1.2 | 13.83 |
| That, and evidence for the model | 6.35 | 2.5 | |
| **That, and the same margin for evidence against it** | 6.43 | 3.0 | 14.05 |

With the same weights on `builtin`, the new shares add 0.2 to 0.3 at 1,625,000 parameters (two seeds, 0.01 to 0.04 days), and 0.1 to 0.2
at real size (one seed, 200 devices, until 0.02 days).

**A load that repeats the capacity.** `wifi` has plateaus, and a quantile of the history often lies on one. The probability is now
scaled by how many of the last 12 rows exceeded the capacity instead of equaling it. The worst bin went from -13 to 4 points, and the
minutes from 18.3 to 19.7. The first version **failed** (10 points, 17.9): it counted 288 rows, also once the load was far above.

## What did not

| Change | Result |
|---|---|
| Training the correction on the mix's residual | `wifi` 5.75 instead of 6.2, and nothing elsewhere. Independent errors average out; joint ones do not |
| A moving average of 60 versions | `wifi` 6.18 instead of 6.20, `abilene` +0.03, `cesnet` +0.02 |
| A guard that judges candidates after the mix with the branch | `wifi` +0.02 |
| No input noise; with larger steps, or 512 samples and a larger norm | Within 0.03 on `abilene` and `cesnet` |
| A quantile loss that favors thresholds near the busy load | Minutes: `builtin` +1.1 (one seed), `wifi` -0.7 (two) |
| Trees on the probability, the network's lead and the capacity, fitted on other devices | Minutes: `builtin` +0.4, `wifi` -0.6 |

Low-rank terms and a device's own check of its probabilities were not built: the limits above and the last row bound their gain.

## Results on the test periods

Through `sparsefed simulate`, one day on 10 MB. [Performance](../docs/performance.md#learning) has the other figures.
`tools.learning.intervals` gives the 95% intervals over devices.

| Seeds from 51; the aim in parentheses | `wifi` | `abilene` | `cesnet` |
|---|---|---|---|
| Gain before this entry | 6.7, 7.0, 7.0 | 2.6 | 0.2 |
| Gain | 7.08, 7.55, 7.40 (7.3) | 2.72, 2.65 (3.0) | 0.28, 0.26 (0.5) |
| Of which training adds | 0.84, 1.30, 1.15, each about ±0.7 (1) | 0.35, 0.28, each ±0.16 | 0.02, 0.00 |
| Devices over 5% worse than without a version (3) | 5, 2, 3; before, 4 to 8 | 0 | 0 |
| Minutes before this entry | 17, 17, 21 | 21 | 10 |
| Minutes | 15.3, 16.2, 16.2 (15) | 19.4, 19.6 (20) | 10.3 (7) |

**The minutes got worse** on `wifi` and `abilene`, while the gain rose. On `wifi`, the new pretrained weights lose 1 to 2 points on the
inner split too; they were chosen for their gain. The repeats of the capacity were given twice the weight after these runs, which
changes the inner minutes by 0.2.

Without sockets (`split=0.75`), `wifi` gains 7.1, 6.9 and 7.3 after 0.05 days, and 7.4, 7.4 and 7.1 after 7 days. 4 to 6 devices are then
over 5% worse than without a version.

On 500 devices of `sessions2` with seed 51, against release 0.3.1 with frozen fits, the gain is 2.9 against 2.5 after 0.01 days, 4.2
against 4.0 after 0.04, and 4.5 for both after 0.07. Both have an onset recall of 19.9%. With 20% sign-flipping devices, without
sockets or quarantine, the inner gain is 4.26 instead of 4.45.

[calibration.md](calibration.md) has the cause of the worst bins, and [pretraining.md](pretraining.md) what restored the minutes.
`sessions2` is the only generator that ran through `simulate`; the run on `builtin` did not finish. The new shares were not
measured with older formats.

## Mixes of the final forecast: rejected

The fleet's forecasts on the inner split, after 0.15 days or 0.04 on the generators, with one seed. `experiments/learning/residual_stacking.py` has the regression on earlier errors.

| Gain | `wifi` | `cesnet` | `abilene` | `builtin` | `sessions2` |
|---|---|---|---|---|---|
| Unchanged | 6.17 | 0.35 | 2.36 | 12.09 | 4.25 |
| A fifth of the distribution's mean | 6.09 | 0.43 | 2.42 | 12.19 | 4.23 |
| That, and a tenth of the reference regression | 5.92 | 0.52 | 2.44 | 12.11 | 4.13 |
| Plus 0.05 of the distribution's standard deviation | 6.13 | 0.48 | 2.41 | 11.95 | 4.13 |
| Plus the device's mean error of 2,000 rows | 6.14 | 0.42 | 2.43 | 12.08 | 4.22 |
| A device's ridge regression of its errors on the lead of the branch | 6.07 | 0.34 | 2.41 | 12.09 | 4.27 |
| The same on five leads | 5.23 | 0.13 | 2.35 | 11.04 | 3.76 |

What gains on the spiky sets loses on `wifi`, and nothing gains the 0.4 points that `abilene` lacks. The forecast stays as it was.

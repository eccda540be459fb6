# Calibration, and the agent's own threshold

## The problem

On the test period of `wifi`, bins of `congestion_probability` were too high by up to 19 points. And the agent's own rule had never been compared with
the reactive ones on real traffic. Settings were chosen on inner splits, as in [quantile-branch.md](quantile-branch.md). Unless stated, figures are of the single
pretrained network, without a version, and log losses pool capacities at the quantiles 0.8, 0.9 and 0.95.

## The causes

**Small bins.** That period has 1.5% congested rows, against 7 to 8% before, so the bins from 0.2 to 0.7 have 50 to 90 rows each. If every probability
were right and the rows were independent, the worst bin would be off by 9 points in the median, and by 17 in one of 20 runs. So chance explains
about half of the error; the earlier intervals ignored the choice of the worst of ten bins. With seven capacities instead of one, the worst bin of that
period is -6 ± 3, not -16. `tools.learning.intervals` now prints the error that chance gives.

**A blurred peak.** Sorted by load instead of probability, an error appears in all three quarters of `wifi`. Its loads stay within a percent for hours,
and twelve quantiles cannot describe that peak.

| Load, in capacities | 0.9 to 0.98 | 0.98 to 1 | 1 to 1.02 | 1.02 to 1.1 |
|---|---|---|---|---|
| Error in points, quarters 2, 3 and 4 | -5, -4, -7 | -28, -16, -16 | +11, +4, +15 | +9, +4, +3 |

**A quieter period.** At loads below 0.7 capacities, the error is -2 to -5 in the earlier quarters, and -4 to -9 in the last. A device has about three such rows in that
period, so it cannot learn this in time. It remains.

## Options for the peak

| Log loss of rows within 12% of the capacity | `wifi` | `abilene` | `cesnet` | Error on `wifi` within 3% below; above |
|---|---|---|---|---|
| The quantiles alone | 0.514 | 0.561 | 0.545 | -8 (-47 at the capacity); +7 |
| The earlier rule for exact repeats | 0.420 | 0.561 | 0.545 | -7; +7 |
| The device's own small changes, below 0.5 spreads and 10% of the load | 0.410 | 0.560 | 0.548 | 0; -2 |
| Below 0.4 spreads and 20% | 0.403 | 0.560 | 0.555 | +2; -3 |

**Chosen:** 0.5 spreads and 15%, between those two. It replaces the rule for repeats, and needs no state and no fit. `quantiles` keep the blur.

Fine-tuning the network for 800 steps also works, if its outputs have a scale 8 times finer (-1; +2). But that raised the log loss of the other four sets by
0.3 to 0.8%. A loss that magnifies small changes, with the old outputs, did nothing (-5; +6).

## Calibration on the device: rejected

| Change of the log loss in %, and of the minutes in points | `wifi` | `abilene` | `cesnet` | `builtin` |
|---|---|---|---|---|
| A Newton step on the device's last 2,016 rows (`experiments/learning/device_calibration.py`) | -0.2, +1.1 | 0.0, -0.3 | -0.7, +0.6 | -1.8, +0.9 |
| The same for each quantile's level, so for any capacity | -0.1, -0.2 | -0.1, -0.1 | -0.5, +0.2 | -0.9, +0.7 |
| A small pretrained network on the capacity and the device's rates of exceeding it | -0.2, -1.4 | -0.2, -0.1 | -0.4, +0.5 | -1.5, +0.1 |

An online form of the first also ran on the test periods. It left the worst bins at -14 on `wifi` and -9 on `cesnet`, and gained 0.7 to 1.4 points of minutes on the
larger sets. It needs either state that a restart loses, or the network on 2,016 more rows at each refit. On `builtin`, the fleet already corrects the same error.

## The correction trains on busy quantiles

Most quantiles of most rows are far below any capacity. Their loss now has the weight 0.2, and 4 near the busy load. An earlier try was rejected for 0.7 points of
minutes on `wifi`. That is less than one row there, so the log loss now decides.

| The fleet's log loss, and minutes | `wifi`, two seeds | `cesnet`, 50 series | `builtin`, 48 series |
|---|---|---|---|
| Equal weights | 0.08265, 19.2 | 0.18788, 5.8 | 0.12583, 19.2 |
| **0.2 and 4** | 0.08257, 19.5 | 0.18755, 6.1 | 0.12521, 18.8 |

## The agent's threshold

The agent is already wide while its load is above 80% of the capacity, often at probabilities near 0.1. A threshold of 2.5 times the share of congested rows
added little to that, and lost most of the lead. Each cell has the time wide, the minutes below the best reactive rule at that time, and the same for rows ranked by
probability. The point forecast and the rule for periods are omitted.

| Factor on the share; lowest threshold | `wifi` | `abilene` | `cesnet` | `builtin` |
|---|---|---|---|---|
| No forecast | 12: -4 of 19 | 30: -3 of 40 | 18: -2 of 12 | 17: -18 of 29 |
| 2.5; 0.05 | 15: 6 of 15 | 31: 11 of 41 | 23: 0 of 17 | 18: 6 of 34 |
| 1.5; 0.1 | 14: 9 of 16 | 31: 18 of 42 | 23: 10 of 17 | 20: 20 of 41 |
| 1.1; 0.1 | 14: 9 of 15 | 32: 23 of 43 | 25: 13 of 18 | 22: 31 of 48 |
| 1.0; 0.08 | 15: 11 of 15 | 32: 24 of 43 | 27: 18 of 21 | 23: 35 of 51 |

**Chosen:** 1.1 and 0.08. A factor of 1 would keep a link wide whose forecast has no skill. The rest of the lead is the price of the rule for the present load and
of the hold time, which stay: a saturated link never shows a load above its capacity, and a switch disturbs clients.

## Results on the test periods

Through `sparsefed simulate`, with seeds 51 to 53 and [the ensemble](pretraining.md). [Performance](../docs/performance.md#learning) has the other figures.

| | `wifi` | `abilene` | `cesnet` |
|---|---|---|---|
| Gain before; now | 7.08, 7.55, 7.40; 7.15, 7.31, 7.65 | 2.72, 2.65; 2.63, 2.61, 2.69 | 0.28, 0.26; 0.26, 0.29, 0.29 |
| Minutes before; now | 15.3, 16.2, 16.2; 17.1, 18.9, 19.8 | 19.4, 19.6; 20.8, 20.4, 20.2 | 10.3; 10.7, 10.6, 10.8 |
| Worst bin before; now | 17 to 19; 19 to 21 | 5; 5 | 9 to 10; 8 to 10 |

**The worst bins did not improve**, and all three exceed chance. The blurred peak was a real error, but not theirs. On `wifi`, the bins from 0.1 to 0.4 are all too
high, as the quieter period explains. On the larger sets the cause is open. The ensemble's gain alone also hardly survives the mix with the guard's forecast.

## The high bins of the larger sets

Figures are of the pretrained network, at the capacity of the quantile 0.9, unless stated.

**Causes.** Most rows with a probability above 0.6 are already above the capacity, so those bins forecast whether a burst lasts.

- The network overrates that: on the second and third quarters, its two top bins are up to 13 points too high, and too low on none of five sets. It does not know the capacity.
- A few devices and bursts fill the bins. Over devices, a bin's standard error is 1.5 to 1.9 times that of independent rows on `cesnet` and `abilene`, and 2 to 7 points
  on `cesnet`. The earlier error "by chance" assumed independence, and was too small. The worst bin of `cesnet` is -13, -3 and -9 in its last three quarters.
- The test periods are quieter. Congested rows fall from 11 to 5.6% on `abilene`.

**Options**, on the second and third quarters. The error is the mean over the bins above 0.2, in points. *Fleet* is the corrected probability of `builtin`.

| Error; change of the congested minutes, % | `cesnet` | `abilene` | Fleet |
|---|---|---|---|
| None | 2.1 | 1.6 | 1.8 |
| A prequential shift, from the device's 400 newest rows with a similar probability | 1.6; -0.4 | 0.8; -0.6 | Not run |
| A blend with the outcomes of earlier rows in a similar state, at all loads | 0.9; +0.2 | 0.7; +0.3 | 1.6; +0.7 |
| The same, only above the capacity | 1.6; -0.1 | 1.2; 0.0 | 2.5; +0.3 |
| That, and a limit on the odds ratio to the newest 12 outcomes | 1.6; +0.5 | 2.0; +0.4 | 2.1; +3.7 |
| Only lowering, by a share of 0.2 | 1.3; 0.0 | 0.9; 0.0 | 2.2; 0.0 |
| That, and a change point whose evidence counts every row | 1.2; +0.1 | 0.7; +2.3 | 2.5; +3.6 |
| **That, with the evidence of a burst's later rows divided by the horizon** | 1.3; 0.0 | 0.9; +0.1 | 2.2; +0.1 |

The prequential shift has the best log loss (-0.5%), but needs the earlier probabilities, which a restart loses, and was worse on `wifi`. Boosted trees on
24 such inputs, fitted on the other sets, raised the log loss of all three real sets. A blend costs minutes wherever the network knows more than the state.

**Chosen:** `quantiles/burst_outcomes.py`. It reads only stored rows, and takes about 5 µs a row in the simulator. It acts only where the present load has already made the link
wide. It also lowers probabilities that were right: the fleet's high bins on the third quarter of `abilene` and `builtin` become up to 3 points too low.

On generated bursts whose length changes between 8 rows and 1, the error at bursts 9 to 30 falls from 42 and 67 points to under 10. The bursts before the
change point is significant keep their error, so the test that selects rows by their own probability still fails. Only knowledge of the change could pass it.

**What remains.** The worst bins of `wifi` are 0.1 to 0.4, and most of their rows are below the capacity. Such rows have about 0.9 of the forecast congestion in the earlier quarters,
and under half in the test period. Neither the device's rate of congestion in the last 1, 3 or 14 days nor its load explains that, so no rule was added.

| Test periods through `simulate`, seeds 51 to 53 | `wifi` | `abilene` | `cesnet` |
|---|---|---|---|
| Worst bin before; now | 19 to 21; 16 to 19 | 5; 3 to 4 | 8 to 10; 8 to 9 |
| By chance, resampling devices: median; 95th percentile | 9; 15 | 2; 4 | 4; 6 |
| Minutes | 17.1, 18.9, 19.8 | 20.5, 20.3, 20.1 | 10.6, 10.8, 11.0 |

**Only `abilene` is now within chance.** On `cesnet`, the bin from 0.6 to 0.7 stays too high. The aim of 3 points is missed, and is below what these sets can resolve on `wifi` and `cesnet`.

**It costs calibration on `builtin`.** With 500 devices, the fleet's two bins above 0.8 are 5 to 8 points too low. Inverting the correction on seed 51 gives about 6 and 3
without it. The minutes are unchanged: 24, 20 and 15%.

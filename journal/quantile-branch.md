# The quantile branch (format 4)

## The problem

Scored as an agent forecasts, format 3 gained 5.3% on `wifi`, against 7.3% for central LightGBM, and less than nothing on
`cesnet`. Ranked by its point forecast, widening left a tenth more congested minutes on `wifi` than a rule on recent load
alone. An earlier prototype had shown that quantiles close that gap, and that a pretrained perceptron mixes well with the
convolutional network. [pretraining.md](pretraining.md) describes the frozen network; this entry is about its use.

## Method

Settings were chosen with `tools.learning.prequential` on **inner splits**: training on the first half of each set, and
scoring the next quarter, which precedes the test period. Real sets have one device for each series on 10 MB. The generators
have 1,000 devices with 256 series. Only shell 0 trains. *Gain* is over the refitted reference, and *minutes* is how many
percent fewer congested minutes remain than with the best reactive rule, wide for 10% of the time. Each figure is one seed.
On `wifi`, seeds differ by about 0.2 points of gain and 2 of minutes, and the 95% interval over devices is ±1.4 points.
Rows marked *frozen* come from an earlier script with frozen fits of the convolutional model and 80,000 pretrained weights.

| Inner split | `wifi` | `cesnet` | `abilene` | `builtin` | `sessions2` |
|---|---|---|---|---|---|
| Budget-days | 0.4 | 0.2 to 0.4 | 0.4 | 0.04 | 0.07 |
| Gain without a version, format 3 | 1.9 | -0.1 | 1.4 | 4.9 | 1.1 |
| The same, format 4 | 4.2 | 0.3 | 2.3 | 4.8 | 2.0 |
| Gain of the fleet, format 3 with the old short-term guard | 4.5 | -0.4 | 1.8 | 11.9 | 5.1 (new guard) |
| Format 4 with that guard | 6.1 | -0.2 | 2.5 | 12.0 | |
| Format 4 | 6.2 | 0.4 | 2.4 | 11.7 at 0.03 | 5.2 |
| Minutes, pretrained | 19 | 6 | 6 | 10 | 6 |
| Minutes, corrected | 18 | 6 | 7 | 17 | 10 |

[remaining-gaps.md](remaining-gaps.md) continues this entry, and has the results on the test periods. The figures here are from before it.

## Decisions

**A correction, not the whole network.** 169,000 trained weights do not fit the 15,000-parameter model, and would make shell 0
nine times as large at the default size. Full training was not measured here; the prototype's was 0.2 points better on `wifi`.

**The correction shifts probabilities, not quantiles.** The pretrained quantiles stay as thresholds, and the fleet learns the
logit of an outcome below each, with a log loss. Three terms (shift, tilt, curvature) serve all levels.

| Frozen | Minutes, `builtin` at 0.04 days | Brier score | Minutes, `wifi` | Brier score |
|---|---|---|---|---|
| Pretrained | 7.4 | | 17.5 | |
| Added to the quantiles, pinball loss | 15.2 | 0.0412 | 18.1 | 0.0217 |
| Added to the logits, gain 2 to 4 | 17.4 to 18.3 | 0.0392 to 0.0395 | 19.1 | 0.0218 |

**The branch is mixed in after the guard, with a learned share of at most half.** The share is one weight of shell 0, whose
gradient comes from held-out rows, so no new field leaves a device.

| Frozen | `wifi` | `cesnet` | `abilene` | `builtin`, 0.02 days |
|---|---|---|---|---|
| The guard's mix without the branch | 5.2 | 0.0 | 1.6 | 10.5 |
| The corrected branch alone | 4.8 | 0.3 | 1.8 | 5.2 |
| Half of each | 6.8 | 0.5 | 2.3 | 9.7 |
| The branch and the network as one candidate of the guard, any learned share | 5.1 | 0.3 | 2.2 | 10.8 |

The last row was the first design, and **failed**: on `wifi` and `cesnet` the share went to 1, although the errors of the two
are so different that half of each is far better. A guess at the cause: held-out rows weigh all devices equally under the
branch's own Huber loss, while a few busy devices decide the pooled error. A fixed half loses early on `builtin`, and 3 to 4
points there without the correction. So the fleet may only lower the share. A limit of 0.65 lost 0.15 on `wifi`. A lattice step
of 0.12 for the share instead of 0.05 gained 0.2 on `builtin` at 0.03 days.

**Two trusts.** A device lowers the share if the mix loses against its guard, and drops the correction if that loses against
the pretrained mean. Both together cost 0.02 to 0.04 points. At first one trust did both, which **failed**: where the network
was far better than the branch, the device also dropped the correction that carries the network's lead into the probability.

**The probability follows the other forecast.** Seven weights scale its lead over the branch's mean, so further columns and
the network's precursors reach the probability. Without a version, the probability ignored a period of 12 or 16 rows that the
regression had learned (0.31 before a burst, 0.21 otherwise). A device that distrusts the branch now follows the lead by itself
(0.6 and 0.2). That changes the minutes by at most 0.2 on the real sets, and adds 0.6 on `builtin` at 0.01 days.

**Shell 0 does not grow.** The first version added the correction to it, which raised a site's smallest budget by a fifth at
15,000 parameters. The network now gives up those weights: 47 channels instead of 58 at the default size. On `builtin`, format 3
gains 7.3, 10.4 and 11.4 after 0.01, 0.02 and 0.03 days, and format 4 7.7, 10.4 and 11.7. With the larger shell it was 9.9 at 0.02.

**Short-term shares hold only for the loads of their evidence.** Idle hours favor persistence, and a burst within the next 12
rows was then forecast to last. A higher margin had been rejected before ([guard-prior.md](guard-prior.md)).

| Gain of the fleet | `cesnet` | `wifi` | Error after a division by 1,000: `wifi`, `builtin` | After a closure |
|---|---|---|---|---|
| As in 0.3.1 | -0.21 | | 0.747, 0.625 | 1.02, 2.99 |
| Only within the range of the last 24 rows | 0.41 | 5.99 | 0.762, 0.648 | 1.02, 2.99 |
| That, and a margin of 4 | 0.44 | 6.04 | | |
| No short-term shares | 0.45 | 6.06 | 0.820, 0.709 | 1.12, 3.72 |

The errors are of 16 devices without a version, on a scale of 0.001, in the 288 rows after the change. Format 3 has 0.728,
0.662, 0.94 and 3.23 with the new rule.

**Memory.** Cached weights and the branch's inputs for the upper forecast's calibration added 2.6 MB to the smallest tier's
peak. The weights are now read at each call, and the calibration omits the branch, which leaves 1.1 MB.

## Tuning

On `wifi` (6.1 to 6.3 with the defaults), within the seeds' spread: a kernel step of 0.1, all steps
2 to 3 times as large (0.25 more on `builtin`), four times the weight decay, a higher prior share of the model (0.1 more), no
scale mixture for the branch, and no limit on its change. One seed suggested that the correction itself earns
nothing there, which was wrong. These are means of three seeds and three checkpoints:

| `wifi` | Gain | Minutes | Devices over 5% worse than without a version |
|---|---|---|---|
| No correction | 5.96 | 16.7 | 2.6 |
| Input noise 0.3 | 6.23 | 18.8 | 4.1 |
| That, with half the steps of the heads and the share | 6.15 | 20.0 | 4.2 |
| That, with stricter trusts (margin 0, tolerance 1.05) | 6.06 | 19.0 | 4.4 |
| **Input noise 1.0** | 6.19 | 19.4 | 2.8 |

The higher noise cost nothing on `builtin`, `abilene` and `cesnet`. The entry's other inner figures have the noise of 0.3.

## Other checks

- **Sign flips.** With 20% of the devices on `sessions2`, and no quarantine, the gain is 5.0 instead of 5.2 after 0.07 days.
- **Short histories.** Without a version and with the default target scale, the gain over the device's own regression in rows 24
  to 72 is 3.6 on `wifi`, 3.7 on `builtin` and 7.1 on `cesnet`. Format 3 has 0.3, -0.6 and -1.4.
- **Calibration.** Over ten bins of the probability, the mean error is 0.2 to 0.6 points, and 1.0 on `builtin` without a
  version. Single bins from 0.3 to 0.7 are off by up to 11 points on `wifi` and 9 on `builtin` without a version.
- **A fixed threshold of 0.1**, without a version, against the best reactive rule at the same wide time:

| Wide time and minutes, % | `wifi` | `cesnet` | `abilene` | `builtin` |
|---|---|---|---|---|
| The probability alone | 9, 16 | 20, 15 | 22, 30 | 19, 39 |
| Or a load above 80%, held for 3 rows | 13, 9 | 27, 17 | 33, 29 | 23, 39 |

- **Cost.** One evaluation of the statistics takes about 5 ms for one row of a history of 8,070 rows with four columns, on a busy
  machine. Without `target_scale` there are two. A training contact takes 10 to 14 ms more.

## Rules and constants in 0.4.0

It gives `quantiles`, `next_quantiles` and `congestion_probability` in every format. Two frozen perceptrons of 169,000
weights each read running statistics of the target and of the first three other columns. They are part of the package, are
pretrained on synthetic traffic alone, and do not count toward `parameter_count`. For a capacity within 15% of the present
load, the probability also follows the device's own small changes, so it can be sharper than the quantiles.

In format 4, shell 0 holds a correction of its mean and probabilities, and its share of `forecast`. The fleet trains
the share on held-out rows. The probabilities also follow the convolutional network, and so any further column. A
device uses the share and the correction only as far as the errors of their mean justify.

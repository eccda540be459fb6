# The forecaster: a local regression under a shared network

Errors are test RMSE of `log1p(target)` divided by that of per-device ridge, from the offline harness
(`tools/learning/sweep.py`) on tuning seed 101. "Built-in" is the product's generator. "Campus"
is a second generator with 10-minute rows, six columns in mixed units, gaps and 9 days of history.
Single runs differ by about 0.005, so smaller differences mean nothing.

## Problem

The plan was a four-layer network that adds to the last observed value. It has to beat per-device
ridge with as few as 10 devices and 2 contacts a day, on data that it was not tuned for. A shared
network must spend its first thousands of downlink bits on the linear part of the forecast, which
each device can fit alone for free, and better, because the coefficients differ between devices.

## What the network adds to

| Base forecast | Built-in | Campus | CESNET |
|---|---|---|---|
| Persistence | 1.160 | 1.298 | 1.315 |
| Local regression with seasonal means | 0.910 | 0.972 | 0.987 |
| Central network on persistence | 0.794 | 0.902 | 1.147 |
| Central network on the regression, in-sample | 0.798 | 0.929 | 1.116 |
| The same, cross-fitted, with row-to-row changes as inputs | 0.784 | 0.900 | not run |

- **Wrong guess:** that the regression would also raise the ceiling. Centrally it does not, and at
  first it lowered it on short histories. In-sample forecasts look better than they are, so the
  network learned to trust them. Training on forecasts from 8 held-out folds removed the loss (two
  input changes went in at the same time, so its gain alone is not isolated). The folds share one
  pass over the Gram matrix.
- In federated training it gains 0.024 after 6 hours with 1,000 devices (0.821 against 0.845 with
  `PENALTY=1e12`, which shrinks the regression to persistence). With 10 devices it is nearly the
  whole result: on CESNET the fleet ends at 0.976 and the regression alone at 0.977.
- **Cost:** the regression is most of the way to the target by itself (0.910 against about 0.89), and
  `stc` has it too. It therefore shrinks the factor over `stc`. We kept it: users wait for the absolute
  number.
- The central network overfits CESNET's 10 series badly. That was the first sign that small fleets
  need weight decay (`recipe.md`).

## Inputs and layers

Worst tier after 6 hours with 1,000 devices, each change alone against an early recipe at 0.863:

| Change | Error |
|---|---|
| No row-to-row changes as inputs | 0.867 |
| Changes over 3 rows instead of 1 | 0.861 (central: 0.792 against 0.784) |
| Levels instead of distances from the linear forecast | 0.865 |
| Kernels 4, 2, 2 (16 rows) instead of 2, 2, 2 (8 rows) | 0.863 |
| Kernels 4, 2 (one layer fewer) | 0.869, at 60% of the CPU |
| One loss averaged over the widths, instead of one loss per shell | 0.863 in both |
| Input multiplier 3 instead of 1 | 0.858 |

Windows of 8 to 32 rows gave the same central error (0.794 to 0.802), because the regression carries
the long lags. One loss per shell was kept because its backward pass is cheaper, and because a wide
device then computes exactly the narrow device's change to shell 0, which a test checks.

## Sampling

Drawing rows in proportion to their linear error, with weights that keep the gradient unbiased,
gains 0.012 (0.821 against 0.833) for one cumulative sum. This is how surges are oversampled.

## Stability and memory

Unclipped SGD overflowed on some candidates of the first search. A global gradient norm needs the
whole gradient, which is 65 MB at real size. Each chunk of at most 131,072 elements is instead clipped
to its share of a per-tensor limit as it is computed. Limits from 0.05 to 1 gave the same error, and
0.02 cost 0.004.

Tensors have constant factors from the maximal update parametrization, so no rate changes with the
size. Without retuning, 1,625,000 parameters gave 0.812 after 6 hours with 400 devices (162,500:
0.855), and 16,250,000 gave 0.846 after 5 hours with 60 devices.

## Not built

Choosing the width by recent local error. The tiers end within 0.005 of each other on the same
series, and the choice would cost a forward pass over history for every forecast.

## The design in 0.3.0

**Regression.** It predicts the target's change from recent means and extremes, from the same time of
day and week, and from the minute of the hour. Volatile rows weigh less, and extreme changes are limited.

**Network inputs.** From the last 8 rows: each column's change, and the regression's. From the newest:
the distances to seasonal and recent levels, the volatility, the load and the time. Changes, distances
and the output are relative to the row's expected error, so busy and idle devices pose the same problem.

**Network.** Three Conv1d layers with kernel size and stride 2, ReLU, and no biases or
normalization layers. A linear head reads the newest position of each layer.
`parameter_count` sets the channel counts, from 15,000 to 16,250,000 weights. Shell 0 also holds the
shared [surge classifier](../docs/device.md#surges).

| Estimate | From | Effect |
|---|---|---|
| The probability that a daily or weekly job runs | This time of day in the last 3 weeks, and how often the device's rises of that size recurred | From 0.8, `forecast` is at least the lowest of the last 3 runs. From 0.4, `upper_forecast` is 25% above the highest recent run, also one row earlier and later |
| How often a rare load ends within the horizon | Earlier rows with a similar load and time since its rise | Below 35%, the forecast moves toward persistence |

A job needs two earlier runs (three below 10 times the mean load) within 12,096 rows, and is dropped after two missed ones. If it moves by an hour, as
with daylight saving time, only its first run is missed. A load is rare above 3
times the usual daily peak, 30 default scales and 8 times `target_scale`. For its first two rows, the limit is 4 times
higher if no other column rose with it, because a single download is usually short. Such rows are no
precedent for other loads.

With fewer than 288 usable rows, the network's inputs use only the last 36, the regression shrinks toward
persistence, and the model gets a share of 0.75 unless it is clearly worse. Every device spends 10% of
its training steps on such inputs, because new devices are too rare to learn them alone.

## One version in 0.3.0

1. **Train.** A selected device takes 12 or 24 SGD steps of 32 rows, or as many as fit the deadline. Rows
   with a large error are drawn more often and weigh less. Noise on the inputs keeps the network from
   memorizing devices. Each tensor's step is clipped, and so is the whole change.
2. **Upload.** It adds the change to its residual and sends the largest 1% of its slice ([more at first](../docs/learning.md#one-version)), as signs
   and one magnitude per tensor, clipped to `norm_bound`. The rest stays in the residual.
3. **Step.** The coordinator divides each shell's sum by the number of updates that cover it (at
   least 4), scales it by its running root mean square, and adds it to the master weights. Shell 0
   has momentum, and is scaled in the eigenbasis of each kernel's recent updates, in blocks of up to
   128 x 128. Otherwise correlated weights would overshoot together. If the sum is longer than healthy devices
   of the forecaster can make it, the step shrinks, to 4% at the least.
4. **Publish.** Published weights lie on an integer lattice. Indices move by one step toward the master
   weights, up to each shell's move limit, so the delta's size is independent of the cohort. In shell 0,
   later moves compensate for the rounding errors of earlier ones. What is not published yet stays in the
   master weights. In shell 0 it fades, because devices send it again.

| Parameters | Values in an update of shell 0: first day | Later |
|---|---|---|
| 162,500 | 1,625, or 8.4% of it | 194 |
| 1,625,000 | 10,489, or 6.7% | 1,574 |
| 16,250,000 | 15,024, or 1% | 15,024 |

## The surge probability in 0.3.0

Its logit has two parts:

| Part | Model | Trained on |
|---|---|---|
| Shared | One layer, the same in every slice: 24 units, or 12 with format 2 or under 100,000 parameters | The fleet, in the same updates as the forecast |
| Local | A logistic regression that corrects it | The device's last 4,032 rows, every 72 rows |

The inputs are the distance to the onset threshold, how often it was exceeded, the onset rates by
minute, time of day and weekday, the forecast's context, and each column's last 14 rows (4 with
`forecaster_format` 1 or 2). The local part works alone without a version, with format 1, or if the
shared part is worse than a constant. With fewer than 16 rows, the probability is 1.1% and no flag is set.

## The traffic generator

| Property | Model |
|---|---|
| Non-IID sites | Six kinds of site, each with its own hours, weekly pattern, drift and traffic per client. |
| Surges with a precursor | Meetings and site-wide broadcasts. Attendees associate 5 to 20 minutes before their traffic starts; 13% of them have no video. Nearly half of the meetings recur weekly. |
| Unpredictable surges | Pareto-distributed bursts. |
| History | `history_days` (21) before the run. |
| Pattern change | From `pattern_change_day` on, sites have other kinds, hours and schedules, attendees arrive earlier, and video needs more bandwidth. |

## Rules and constants in 0.4.0

Each shell of the network corrects the output of the narrower ones, so wide devices cannot make the narrow slice worse.

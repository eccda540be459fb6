# Making the fleet pay off on real traffic

Figures are gains over the reference regression, in percent, on splits inside the training periods,
without sockets, with 100 devices unless stated. Runs differ by about 0.3 on `wifi`, 0.1 on `cesnet`
and `abilene`, and 0.5 on the generator. The first three tables come from a prototype of shell 0;
the later ones from `tools.learning.sweep`.

## Problem

Format 1 gained 4.0 on `wifi`, and inputs on the absolute log scale gained 8.6. But their constants
were pooled from telemetry, which P6 forbids, and they would break with another unit. We wanted the
same gain from inputs without a unit.

## Central training misled us

A two-layer network on distances divided by a 24-row volatility gained 0.8 on `cesnet` and **lost** 1
to 3 on `wifi`. With one scale per device it gained 7. `wifi` has few large jumps, and the network
memorized them. Federated noise regularizes so much that we did all further work with the real
optimizer and codec.

## The regression

The largest single gain needs no bytes. The regression alone; `wifi` has two splits:

| Variant | wifi | cesnet | abilene | generator |
|---|---|---|---|---|
| Rows weighted by inverse volatility, penalty by validation | 2.3, 7.7 | -0.3 | -0.1 | -0.4 |
| That, and rolling minimum, median and maximum | 3.1, 7.7 | -0.1 | 0.3 | -0.1 |
| That first row, and means at the same minute of earlier hours | 2.3, 7.8 | -0.3 | 0.9 | -0.4 |
| Both, and 72-row statistics: the base of the next rows | 3.0, 7.2 | 0.0 | 1.2 | -0.3 |
| Without the weights | 2.2, 4.9 | 0.2 | 1.1 | -0.2 |
| Volatility from changes only | 3.1, 6.8 | 0.2 | 1.2 | -0.1 |
| The features' usual change at this time of day | 3.5, 7.4 | 0.0 | 1.2 | 0.0 |
| The target's usual change over the next hour | 3.2, 7.3 | 0.1 | 1.5 | -0.2 |
| Changes limited to 4 volatilities (we use 6) | 3.6, 7.9 | 0.1 | 1.3 | -1.6 |
| Recent rates of mean reversion | 3.0, 7.3 | 0.0 | 1.5 | -0.3 |

The last one cost 3 points in a unit where `log1p` is linear, so only the network reads it. Squashed
and one-sided distances gained nothing.

## The network, each change alone

| Variant | wifi | cesnet | abilene | generator |
|---|---|---|---|---|
| One scale per device, output added to the regression (3 seeds) | 9.0 | 0.55 | 2.5 | 10.7 |
| **Added to the mean of persistence and regression** | 9.9 | 0.57 | 2.5 | 10.1 |
| A scale that is half recent variance (we use 0.3) | 7.6 | 0.74 | 2.7 | 10.6 |
| An output that multiplies the regression's change | 6.8 | 0.49 | 2.4 | 11.5 |
| A Huber limit of 6 instead of 3 (we use 4) | 8.7 | 0.70 | 2.6 | 10.7 |
| Updates weighted by the device's squared error | 9.1 | 0.61 | 2.6 | 10.7 |
| Half the channels | 9.4 | 0.49 | 2.4 | 9.1 |

- **Wrong guess:** that gates on candidate levels would learn fastest. On `wifi` they extrapolate when
  an idle device gets busy, and got worse with every day of training.
- **Wrong guess:** that busy devices must weigh more. Centrally that gained 1.0 on `wifi`; federated,
  nothing. Without it all updates have similar norms, which the quarantine relies on.

Overfitting on `wifi` (mean of 4 runs, day 4), from 8.0:

| Remedy | wifi |
|---|---|
| **Regression forecasts from earlier folds only**, which cannot leak later rows | 8.8 |
| **Noise of 0.2 on the context** (0.5 cost 1.1 on the generator) | 8.7 |
| **A random factor on the scale**, with a deviation of 0.6 | 8.6 |
| A half-life of 4 days | 7.9 |

## Minute of the hour

With those inputs the generator was worse than format 1 (0.359 against 0.354 after 2 days). After one day:

| Added | wifi | cesnet | abilene | campus | generator |
|---|---|---|---|---|---|
| Nothing | 8.0 | 0.71 | 2.5 | 5.3 | 8.7 |
| The phase of the half hour | 8.0 | 0.77 | 2.6 | 6.1 | 10.1 |
| Mean change and volatility at this minute | 8.4 | 0.77 | 2.7 | 5.6 | 10.5 |
| Slopes at this minute, on distances to a recent mean | 8.2 | 0.73 | 2.6 | 6.3 | 9.3 |
| The same, on rises above a recent minimum | 8.3 | 0.68 | 2.6 | 5.3 | 10.4 |
| The features' rises | 8.0 | 0.77 | 2.5 | 5.8 | 8.9 |
| **All** | 8.3 | 0.73 | 2.6 | 5.6 | 11.7 |

We designed these after reading the generator, whose meetings start on the half hour, so its gain
overstates theirs elsewhere. They also raise the regression alone, from 4.8 to 5.5 on `wifi`.

## The guard and held-out rows

Shares fitted freely on a day of rows lost up to 2 points: bursty traffic has few informative rows. A
fixed mix of 0.8 model and 0.2 regression was as good as any fit, and 1.1 better on `wifi` than the
model alone. So the guard starts from a prior and needs evidence to leave it. One block of rows in 9
is never trained on, so that a small fleet cannot fool its own guards; one in 7 cost about 0.5 on the
generator.

Three more ideas for `wifi` did not pay. Moving a forecast toward persistence when its scale is 1.5
times the history's gained 0.26, but lost 0.77 on `cesnet` and left 3 more devices over 5% worse.
Averaging two versions half a day apart, or two passes at half and twice the scale, gained about 0.2
each, for a second slice in memory or a second pass.

## The recipe and stc

The default is flat: 30 random draws of 11 constants gave 8.3 to 9.5 on `wifi` after 0.6 days, and 9.9
to 11.2 with 1,500 generated devices after 0.2. We took the centre of the best. A downlink share of
0.5, 32 local steps and shorter rounds did not pay.

`stc` got 92 configurations on the same two workloads, its local rate and network multipliers
included. It is sensitive: most of the first 30 random draws diverged. Its best reached 8.1 and 7.7,
with multipliers three times the default's on the first layer, so they became part of the manifest.
The default had about 70 configurations of its recipe; the inputs, which both use, were chosen with the
default's optimizer.

With 4,000 generated devices every tier reaches the target only after 0.6 to 0.8 days: the gain is 10 after 0.2
days, and then rises slowly. A higher model share, a slower rate decay, a larger downlink share and 20 local steps
changed it by at most 0.3 at that time. Less scale noise gained 0.4 after 1.6 days, and cost `wifi` 0.3. Both `wifi` and the
generator would probably gain from noise that follows the fleet's size, which we have not tried.

## Use of the test periods

We ran `simulate` on the test periods twice before the final runs, with seeds 1 to 3, and saw 9.0, then
8.6 and 8.4, on `wifi`. The first of those showed that the guard without a version lost 2.8 on `cesnet`;
we reproduced and fixed that on the inner splits. Every constant was chosen on those splits.

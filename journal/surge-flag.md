# The surge flag

## Problem

The first flag was a threshold on the forecast (last section). On 100 real access points it found
11.5% of onsets at 1.6 false alarms a day, where a logistic regression on the device finds 18.5% at
2. It had no rate to set, and flagged every row of a negative target. A surge head on the forecast's
network cost 1.1 points of gain, so the classifier got tensors of its own.

Unless stated, a figure is the onset recall in %, on a split inside the training period, from one
seed. *Ranked* means one threshold for the fleet, chosen on those rows at 2 false alarms a day.
Differences of about 1 point are noise.

## The classifier

Ranked, with central training:

| | wifi | cesnet | abilene | generator |
|---|---|---|---|---|
| A logistic regression per device | 15.3 | 10.5 | 39.3 | 51.4 |
| A shared linear model | 17.0 | 10.4 | 39.5 | 55.0 |
| A shared layer of 12 units | 15.9 | 10.9 | 41.4 | 58.5 |

Each change alone, as the mean of two splits and of rates from 1.5 to 3:

| | wifi | cesnet | abilene | generator |
|---|---|---|---|---|
| 12 units, input noise 0.3 | 17.1 | 11.7 | 43.6 | 57.0 |
| **With the local regression on top** | 16.8 | 12.0 | 44.1 | 57.0 |
| Linear | 17.0 | 11.1 | 39.0 | 54.1 |
| 24 units | 17.2 | 11.7 | 43.8 | 57.4 |
| Noise 0.15 | 15.1 | 11.8 | 42.7 | 57.5 |
| Noise 0.6 | 18.5 | 11.4 | 41.8 | 55.9 |
| Without the forecast's distance inputs (adopted) | 17.0 | 11.6 | 44.5 | 56.6 |
| Without its condition inputs | 15.9 | 11.5 | 42.4 | 55.1 |
| Without the window of 4 rows | 17.8 | 11.9 | 43.2 | 54.4 |

No single group of onset inputs is worth more than 1.1 points. The relative rise of the other columns
added 0.8 on the generator, and the share of idle rows 1.4 on abilene. Soft labels gained 1.3 on wifi
and lost 4.3 on abilene. The local regression adds little to a good shared layer. It stays because a
device without a version needs it, and because it discards a bad shared layer.

The surge kernel competes with the forecast for an update's top-k entries. On the generator after one
day, a local rate of 4 times the forecast's cost 0.6 to 0.9 points more gain than 1 time, for at most
0.2 more recall; 0.15 times lost about 2 points of recall. We chose 0.5. After 2 days the gain on
wifi was 8.4, 8.6 and 8.5 on three seeds, against 8.4, 8.4 and 8.1 without training the surge tensors.

## The threshold

[The fleet threshold](fleet-threshold.md) has since replaced the alarm shares. In release 0.2.0,
`python -m experiments.surge_rules SOURCE` applies each rule to one federated model. On abilene after
one day, with the first form of the feedback:

| Rule | Recall | False alarms a day |
|---|---|---|
| A threshold on the forecast | 23.1 | 0.23 |
| The classifier, with a fixed quantile | 33.1 | 3.24 |
| A moving quantile | 31.4 | 1.67 |
| A moving quantile and feedback | 27.8 | 1.36 |
| A moving quantile and alarm shares | 39.7 | 1.95 |
| Both | 35.0 | 1.56 |
| Ranked | 39.7 | 2 |

- **An equal budget for every device wastes alarms** where nothing happens, which costs about 10
  points on abilene. A device cannot know its share alone, so one shared weight learns the fleet's
  onset rate: its gradient is the device's share minus 1. The exponents 1, 1.3 and 1.7 on the onset
  rate gave 36.7, 37.6 and 38.7 on abilene, and changed the others by at most 0.5. Shares from the
  classifier's own quantile were no better with feedback, and would drift with every version.
- **The server's weight decay biased that weight:** the mean share was 0.87 on abilene. Its local
  step now has an opposite term.
- **A quantile of past rows does not hold the rate.** The wifi history has four days with a third of
  the later onsets. A fixed quantile then raised 6 false alarms a day instead of 2, and a moving one
  3.3 to 3.8. Feedback on the excess brings that to 2.5 to 2.6.
- **Feedback costs recall,** because it silences a device during a burst of onsets: on cesnet, 11.2 at
  2.15 false alarms became 8.4 at 1.64. A device cannot tell its own burst from a change in the whole
  fleet. Dead zones, feedback on the logit, and counting near misses all moved along the same
  trade-off. The rate is the operator's setting, so we kept the feedback, at the lowest gain that
  brought wifi to about 25% above it.

### The limit on the feedback

A floor of 0.35 had been chosen so that one test passed. Own thresholds without a model, on tuning splits:

| Floor, ceiling | wifi | cesnet | abilene | sessions2 | precursors2 |
|---|---|---|---|---|---|
| 0, 4 | 9.5 (2.12) | 6.5 (1.63) | 26.4 (1.31) | 15.2 (2.17) | 20.5 (2.25) |
| 1/4, 4 | 9.6 (2.19) | 6.5 (1.64) | 26.4 (1.32) | 15.3 (2.18) | 20.6 (2.28) |
| **1/3, 3** | 9.9 (2.29) | 6.7 (1.65) | 26.4 (1.34) | 15.4 (2.20) | 20.8 (2.35) |
| 1/2, 2 | 11.0 (2.66) | 6.9 (1.67) | 26.7 (1.38) | 15.5 (2.27) | 21.6 (2.44) |
| 1, 4 | 14.1 (3.95) | 8.6 (2.24) | 28.1 (1.85) | 17.5 (2.98) | 26.1 (3.27) |

One factor of 3 is the tightest whole one with which no set is 25% over the rate. Of 100 generated devices, it
leaves 1 without a flag for 40 hours, against 3 without a limit. It does not explain the test, which compares
about 6 flags after a lost day: 27 to 29 of those devices miss its bound with any limit. Pooled, they
had 17% more flags after the gap, which earned a budget without spending it. A gap now earns none.

### A short history

False alarms a day for a setting of 2, without a model, in up to 6 hours after a history at a random time:

| Hours of history | wifi: 6 | 12 | 19 | 36 | cesnet: 12 | 19 | generator: 12 | 19 |
|---|---|---|---|---|---|---|---|---|
| Past logits sorted every 24 rows | 2.97 | 5.03 | 3.13 | 2.71 | 4.52 | 3.63 | 2.94 | 3.27 |
| 48 times in the replay | 1.54 | 3.25 | 2.27 | 2.33 | 3.10 | 2.70 | 2.05 | 2.59 |
| **The same, and tail shares times 1.8 to 1 over 2 days** | 0.67 | 1.91 | 1.85 | 2.16 | 1.57 | 2.04 | 1.39 | 1.91 |

Until a sort, every row of a new level was a record. A tail scale in proportion to the logits' spread
failed: 8 to 11 false alarms at 6 hours. abilene has 0.5 at 19 hours, as before.
Recall stays near 5% on wifi. A fixed prior of five inputs, fitted
on the same rows, would have only 6.6%, so it was not built.

## The upper forecast

A constant offset, frozen at the split, covered 84.1% and 86.8% on wifi, and up to 92.2% on cesnet.
Scaling it with the recent mean change gave 87.3% and 88.2% on wifi, and a 14% lower pinball loss on
the generator, but a 5% higher one on wifi. It is now also fitted to the newest 288 errors, instead
of a sample of two weeks, and the report refits it as often as a device does.

## Test periods

`sparsefed simulate --write-forecasts`, real training, 162,500 parameters, one seed; 4 days on the
real sets, and 1 day with 100 generated devices. These runs had a server rate of 0.6 and lattice
steps of 0.1 and 0.12 for the surge tensors. Brackets hold the false alarms per device and day.

| | wifi | cesnet | abilene | generator |
|---|---|---|---|---|
| The flag's recall, % | 18.5 (2.22) | 8.4 (1.57) | 36.8 (2.03) | 52.9 (1.80) |
| Without any version | 11.5 (1.83) | 7.6 (1.78) | 26.1 (1.41) | 49.0 (1.92) |
| One threshold on `surge_probability`, at 2 | 20.5 | 12.3 | 38.7 | not measured |
| Release 0.1.0's flag | 11.5 (1.6) | 6.7 (1.3) | 23.8 (0.3) | 55.7 (2.65) |
| Coverage of `upper_forecast`, % | 93.8 | 92.4 | 89.8 | 89.9 |

The targets were 21, 11 and 42, and a coverage of 88 to 92%. On mostly idle devices the forecast
itself, a mean, covers more than 90% of the rows. With `upper_forecast` at or above it and 90% on all
other devices, the lowest pooled coverage is about 93.9% on wifi and 92.2% on cesnet. A nominal
quantile of 0.89 gave 93.5, 91.9, 88.8 and 88.4%. We rejected it: it fits the test periods, and makes
the value wrong for busy devices.

After seeing these figures, we tried standardized inputs and the distance inputs in the local
regression. On the splits, that gained 1.2 on abilene and lost 1.4 on wifi. The mean of a local and a
federated logit lost 2.9 on wifi.

## The first design: a threshold on the forecast

### Problem

The firmware needs a yes or no before a surge starts. The model minimizes squared error on the log
scale, so at an onset, which it can only see with some probability, it forecasts too little. A flag
needs a threshold on the score `forecast - log1p(onset threshold)`, and that threshold must come
from the device's own rows (P6).

### Options

`python experiments/surge_rules.py [SCENARIO]`, at commit cd73d42,
applies each rule to one centrally trained model of
the narrowest width. The last column is the recall of a single threshold for the whole fleet, chosen
on the test period at the same false-alarm count: what the local rule gains or loses by itself.

Built-in generator, seed 100, 128 devices, 6.2 onset rows per device and day:

| Rule | False alarms a day | Recall | One threshold for the fleet |
|---|---|---|---|
| Upper forecast (quantile 0.9) above the onset threshold | 1.6 | 0.413 | 0.418 |
| The same with the quantile 0.95 | 4.8 | 0.551 | 0.540 |
| Every device spends 2 false alarms a day | 2.4 | 0.461 | 0.467 |
| Every device spends 3 | 3.4 | 0.501 | 0.504 |
| Most detections minus 0.2 per false alarm | 3.7 | 0.522 | 0.516 |
| **The same, at most 4 false alarms a day** | 2.5 | 0.478 | 0.470 |

CESNET, 10 addresses, 3.4 onset rows per device and day:

| Rule | False alarms a day | Recall | One threshold for the fleet |
|---|---|---|---|
| Upper forecast (quantile 0.9) above the onset threshold | 14.9 | 0.162 | 0.158 |
| The same with the quantile 0.95 | 62.4 | 0.583 | 0.436 |
| Every device spends 2 false alarms a day | 1.7 | 0.148 | 0.090 |
| Every device spends 3 | 2.4 | 0.190 | 0.099 |
| Most detections minus 0.2 per false alarm | 3.2 | 0.234 | 0.106 |
| **The same, at most 4 false alarms a day** | 1.8 | 0.165 | 0.091 |

### What failed

- **"Flag when the upper forecast crosses the onset threshold"** is the obvious rule, and looks good
  on the generator. On real traffic it raises 15 false alarms a day for the recall that the chosen
  rule has at 1.8. The likely cause: one error quantile per device is too wide for its idle hours.
- **A fixed alarm budget** was the first implementation. Its recall is about the same as the chosen
  rule's at equal false alarms, but it raises its alarms on a device that never has an onset too.
- **A wrong guess about the comparison.** The baselines first had one threshold for the fleet, and
  on CESNET the flag beat ridge 0.20 to 0.05. The last column shows why: the local threshold alone
  nearly doubles the recall there. With the same local calibration, ridge has 0.11 against the
  flag's 0.17 (the first run on a cluster). The report now gives each baseline the best of three
  rules.

### Choice

Net detections with a limit: at or above the fleet-wide threshold on both kinds of traffic, silent
on quiet devices, and bounded for the firmware. Costs of 0.1, 0.2, 0.33 and 0.5 were tried; they
move along about the same curve, and 0.2 gives about 2 false alarms a day on both. That choice saw the
CESNET test period, so the CESNET figure is not from held-out data; the generator's figures in
`docs/performance.md` are from other seeds.

## Rules and constants in 0.4.0

`surge_probability` is the probability that the forecast row is an onset. A classifier that the fleet trains computes
it, and a local logistic regression corrects it. The local part works alone without a version, with `forecaster_format`
1, or if the shared part is worse than a constant. With fewer than 16 rows, the probability is 1.1% and no flag is set.

With fewer than 16 rows, no flag is set.

Once 3 devices have 3 days of rows, the fleet shares one threshold. Until then, each device sets its own.

`upper_forecast` is the 90% quantile of the target in rows that are not idle. It is at least `forecast`, and otherwise at most 1.5 times the device's highest row.

# The surge classifier's inputs

## Problem

On other generated traffic, release 0.2.0 found 53% of onsets where 0.1.0 found 64%. The inputs and
the built-in generator had been designed together. A figure here is the onset recall in %, with one
threshold at 2 false alarms per device-day. Differences of 1 point are noise.

## Finding the fault

`tools/learning/client_sessions.py` was written without reading the inputs or the first generator.
It did **not** show the fault: 18.0 for the classifier, against 17.0 for its forecast. The 0.2.0
classifier read 4 rows of log changes, and the forecast of 0.1.0 reads 8 rows of levels, so
`precursors.py` puts precursors 8 to 12 rows ahead. There the classifier had 22.8 with 2 columns and
26.5 with 10, and the forecast of format 1 had 28.5 and 32.1. The original traffic was not available,
so its cause may be another one.

## Inputs

Each change alone, with a dense RMS step instead of the codec; seed 101, real sets on the tuning split.

| Window | precursors2 | precursors10 | sessions10 | builtin | wifi | cesnet | abilene |
|---|---|---|---|---|---|---|---|
| 4 log changes (0.2.0) | 21.8 | 28.1 | 17.9 | 52.3 | 17.7 | 12.1 | 39.4 |
| 8 log changes | 27.8 | 37.7 | 17.8 | 52.5 | 18.1 | 11.4 | 40.0 |
| 8 log anomalies | 30.6 | 38.2 | 17.8 | 52.8 | 18.9 | 11.5 | 39.1 |
| 8 linear anomalies | 33.0 | 42.6 | 18.6 | 52.6 | 19.9 | 11.6 | 38.6 |
| The same, and 2 pooled lags to row 14 | 35.3 | 45.0 | 18.5 | 53.0 | 19.8 | 11.7 | 37.8 |
| 8 linear anomalies and the distances | 32.7 | 40.8 | 18.2 | 52.8 | 16.4 | 11.4 | 41.4 |
| The same, distances times 0.4 | 32.3 | 41.6 | 18.3 | 52.4 | 19.4 | 11.8 | 40.5 |

Format 3 has the linear anomalies, the pooled lags and the reduced distances. LightGBM on the same
inputs was no better (36.2, 43.1, and 53.3 on builtin). The codec then lost 4 points on precursors.
Doubling the anomalies, with two more lags, regained 1 to 4, and costs about 0.5 on wifi and 1 on abilene.

## The local regression

- With a shared network it reads only the onset inputs, which changed no set by more than 1 point.
- A penalty of 500 suits wifi (19.9, against 18.9 with 40), and 40 suits abilene (41.3 against 39.1).
  Each device now chooses by an information criterion: abilene rose from 35.5 to 38.0 (2 seeds,
  federated), and wifi did not change.
- The penalty kept part of a random shared logit: a log loss of up to 0.109, against 0.058 alone. A
  network that is worse than a constant is now left out.

## The number of units

Federated, 100 devices, 1 day, means of 3 seeds (wifi: 6, on its tuning split).

| Units, rate factor | precursors2 | wifi (gain) | abilene | Gain of 2,000 builtin devices at 0.06 days, 2 seeds |
|---|---|---|---|---|
| 12, 0.5 | 37.9 | 18.7 (8.22) | 38.5 | 11.16 |
| 24, 0.5 | 39.9 | 18.3 (8.19) | 40.8 | 10.69 |
| **24, 0.35** | 39.3 | 18.3 (8.18) | | 10.96 |

In `simulate` (seeds 1 to 3), precursors2 then has 38.7, 37.8 and 39.0, against 37.3, 39.6 and 40.7 for
0.1.0, and 38.9, 37.0 and 38.2 for 12 units: a difference within the noise of seeds.
At 0.5 false alarms a day it stays below: 17.0 against 18.5. A rate factor of 1, more lags, another
baseline window or gain, and less noise each changed precursors2 by under 1 point.

## What release 0.1.0 had

It was not a longer window, raw levels or capacity. Trained centrally on precursors2, our inputs reached 44.6
(format 1's federated forecast: 39.4), with raw levels 43.8, with 32 rows 45.6 and with 64 units 44.4. The
federated network had 40.3, and the local regression lowered that to 37.9. Seed 101, one day:

| Change | precursors2 | wifi | Reason |
|---|---|---|---|
| A penalty on the shared logit's slope, and fits averaged by Akaike weights | 38.0 to 39.4 | 19.6 to 19.8 | Noise in a slope moves the highest logits most. abilene: 40.0 to 41.3 |
| Square roots of the other columns (2 seeds) | 38.5 to 41.9 | 17.6 to 17.3 | A count then has the same noise at any level |
| A larger scale for a sparse column (3 seeds) | 42.6 to 42.2 | 17.2 to 19.3 | The network memorized the few huge inputs of idle devices |
| Negative anomalies times 0.4 (3 seeds) | 42.2 to 42.9 | 19.3 to 20.1 | A factor of 0 was as good, but would hide a falling precursor |

On an earlier split of wifi, the last two gave 14.5, 16.9 and 16.6. **That gain did not show in wifi's test
period.** Test periods, seeds 51 to 53, with `tools.learning.federated` (real training, no sockets), 4 days on
real sets and 1 on generated ones. Format 1's forecast stands for 0.1.0, with the recipe before the faster first day.

| | At 2 false alarms a day | Format 1 | At 0.5 | Format 1 |
|---|---|---|---|---|
| precursors2 | 46.6, 47.5, 42.6 | 43.1, 45.5, 39.4 | 20.2, 19.6, 19.6 | 17.2, 19.9, 16.5 |
| precursors10 | 50.9, 52.0, 47.8 | 47.5, 52.0, 45.7 | 21.4, 23.6, 20.9 | 21.3, 23.0, 19.7 |
| sessions2, sessions10 (seed 51) | 17.9, 17.9 | 17.0, 17.6 | 10.2, 11.1 | 7.8, 8.7 |
| wifi (target 21) | 20.6, 19.8, 19.3 | | | |
| cesnet (11) | 12.1, 12.2, 12.7 | | | |
| abilene (42) | 42.2, 43.0, 43.1 | | | |

## What failed

| Change | Result |
|---|---|
| The network's forecast as an input of the local regression | -0.7 to +1.4, for 4,032 more passes per fit |
| 24 or 8 units; input noise of 0.15 or 0.5 | Within 1.5 points, in both directions |
| Whitening the gradient on the device; 4 times the samples | -1.0 to +1.3 |
| Clipping the anomalies, or multiplicative noise on them | -3 to -8 on precursors2, for at most 1.5 on wifi |
| Six more groups of inputs, such as rolling maxima and the time since a burst | -0.8 to +0.2 on wifi |
| Training without a history's first day | About 0 on precursors2, and lower on wifi |
| A lattice step of 0.03 | +0.0 on wifi after 4 days |
| 3 times the local rate, or twice the lattice step | -1.7 to +1.6 |

So nothing in its structure keeps the classifier above the forecast: that is only measured.
[The fleet threshold](fleet-threshold.md) has the test periods.

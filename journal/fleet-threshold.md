# One surge threshold for the fleet

## Problem

With a threshold for each device, the flag found up to 4 points fewer onsets than one pooled
threshold. An operator saw neither figure, and six capped reports made a fleet that gains 8.8% show an
error ratio of 0.99.

## Counts, not a weight

A shared weight could learn the threshold, but weight decay had already biased the weight of the
[alarm shares](surge-flag.md) by 13%, and formats 1 and 2 cannot gain a weight. So a device counts its
false alarms at 20 fixed thresholds, the leader sums them in a scan that runs anyway, and a gateway
interpolates at the device's own rate. The counts come from the present classifier on the last 7 days,
so a new cluster needs no week to start. The alarm shares are gone; release 0.2.0 has their code.

## The window

False alarms per device-day for a setting of 2, on tuning splits, seed 101. Brackets hold the points
of recall against a pooled threshold at the same rate.

| Rule | wifi | cesnet | abilene | builtin | sessions2 |
|---|---|---|---|---|---|
| 7 days, frozen at the split | 4.25 | 1.60 | 1.58 | 2.17 | 2.65 |
| The last day | 2.12 (-0.5) | 2.01 (0.0) | 2.00 (-0.2) | 3.98 (-8.4) | 2.65 (-1.9) |
| 3 days | 2.35 (-0.1) | 1.91 (+0.7) | 1.87 (-0.2) | 2.69 (-2.3) | 2.52 (-0.2) |
| 7 days | 3.63 (-0.9) | 1.81 (+0.1) | 1.61 (0.0) | 2.13 (-0.3) | 2.37 (-0.3) |
| 7 days, feedback 0.25 | 3.06 (-0.8) | 1.95 (+0.4) | 1.74 (0.0) | 1.78 (-0.2) | 2.22 (-0.1) |
| 7 days, feedback 0.4 | 2.83 (-0.7) | 1.95 (+0.4) | 1.79 (-0.3) | 1.68 (-0.1) | 2.15 (-0.1) |
| Feedback 0.35, started a week earlier | 1.94 (+0.3) | 1.90 (+0.4) | 1.94 (-1.3) | 2.20 (-1.2) | 2.24 (+0.1) |

A short window floods the Monday after a quiet weekend, and a long one lags behind the end of wifi's
holidays. We chose 7 days and 0.35. In its first days, a new fleet can still be 40% or more above the
rate after such a change. A frozen threshold misses the rate, so the report replays the daily exchange.

## Test periods

`sparsefed simulate --write-forecasts`, real training, scored by `python -m tools.learning.score_surges`.
Real sets ran 4 days with `target_scale = 1` (seed 11; wifi also 12 and 13), and 100 generated devices
1 day (seed 1). These runs preceded the last change of the local rates. Recall is in %.

| | Flag (false alarms) | Pooled, same rate | Pooled, at 2 | The forecast, at 2 | 0.1.0's forecast, at 2 |
|---|---|---|---|---|---|
| wifi | 21.4, 19.8, 20.0 (2.11 to 2.19) | 21.1, 20.3, 19.6 | 20.3, 19.5, 17.7 | 10.0, 10.6, 8.7 | |
| cesnet | 12.3 (1.98) | 12.3 | 12.4 | 10.5 | |
| abilene | 41.6 (1.81) | 41.8 | 42.3 | 27.2 | |
| sessions2 | 17.5 (2.06) | 17.6 | 17.2 | 16.3 | 15.4 |
| sessions10 | 17.5 (2.05) | 17.4 | 17.2 | 16.6 | 16.5 |
| precursors10 | 45.2 (2.00) | 46.2 | 46.2 | 18.4 | 46.1 |
| precursors2, later rates | 34.6 (1.95) | 34.4 | 34.9 | 20.0 | 37.3 |

wifi misses its target of 21. The busiest device has 11 false alarms a day on wifi, 22 on cesnet and
34 on abilene.

precursors2 was 2.4 below 0.1.0, which led to [more units](surge-inputs.md#the-number-of-units).

## A quiet device in a busy fleet

The generator's fleet has a threshold of 33%. After three weeks, a quiet office's weekly backup has a
probability of 13 to 34%: 1 of 18 onsets was flagged, against 18 with the device's own threshold. Recall at
2 false alarms a day (seed 101, tuning splits), with an upper limit on each device's threshold:

| Limit | wifi | abilene | builtin | Weekly backups, lectures (of 12, after 2 weeks) |
|---|---|---|---|---|
| None | 19.2 | 38.9 | 51.7 | 0, 3 |
| Its own threshold for 0.15 alarms a day | 18.6 | 39.2 | 51.9 | 12, 5 |
| The same for 0.5 | 17.7 | 39.6 | 51.9 | 12, 12 |
| 10 times its onset rate | 17.4 | 27.8 | 51.6 | 12, 12 |
| **20 times** | 18.5 | 39.1 | 51.5 | 12, 12 |
| 30 times | 18.7 | 38.9 | 51.8 | 8, 12 |

The product also requires the device's own flag, which bounds the added false alarms.

## Wrong reports

A report's limit grew with its own rate, so one with a rate of 1,000 raised the threshold of 1,000 devices
to 92%. Any wrong report did that to 30 devices. Reports now weigh alike, and without a threshold that
holds the rate, devices use their own. A link that flaps at random still lowers the recall of 20 others
from 15.1 to 11.2, because its onsets are real ones. It takes about half of their false alarms, so a limit
of half of the fleet's rate would not help.

## The gain

With the interquartile mean, a wifi fleet that gained 8.3% showed an error ratio of 0.92, and 3.4% over
the devices' own regressions, which are better than the reference. A median would move in steps of 5%.

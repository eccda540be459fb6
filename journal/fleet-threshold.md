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

The product also requires the device's own flag, which bounds the added false alarms. The limit is now 30
times: the schedule flags regular jobs, and with the later inputs 20 gave one of four quiet offices 3 false
alarms in a day. The schedule's flags were onsets in 318 of 383 rows on abilene, in all 1,140 on the generator,
and in 1 of 3 on wifi.

## Wrong reports

A report's limit grew with its own rate, so one with a rate of 1,000 raised the threshold of 1,000 devices
to 92%. Any wrong report did that to 30 devices. Reports now weigh alike, and without a threshold that
holds the rate, devices use their own.

## A flapping link

A link that flaps at random has real onsets. With a limit of 32 times its rate, it took half of a pilot's
false alarms. Limiting only its count would raise the fleet's rate, so the gateway also gives it the
threshold at which its own counts meet the limit. The table has the other devices' recall (the fleet's
false alarms), replayed on tuning splits with seed 101, with synthetic scores for the link.

| Share of each other device's rate, limit | abilene | 20 of it | With a link | cesnet | With 5 links | 20 of it | With a link |
|---|---|---|---|---|---|---|---|
| Any, 32 | 37.6 (1.80) | 36.2 (1.97) | 23.7 (2.16) | 11.0 | 5.0 | 11.0 | 4.9 |
| 0.2, 32 | 37.6 (1.82) | 36.6 (2.37) | 35.4 (2.24) | 11.0 | 5.0 | 10.9 | 9.1 |
| 0.05, 32 | 38.6 (2.00) | 33.8 (3.15) | 34.0 (3.00) | 10.8 | 8.3 | 11.2 | 10.8 |
| 0.1, 8 | 38.9 (1.90) | 35.8 (2.70) | 35.4 (2.50) | 11.1 | 7.2 | 11.3 | 10.4 |
| The same, with feedback on the device's own counts | 38.7 (1.83) | 34.4 (2.45) | 33.8 (2.34) | 11.1 | 7.3 | 11.1 | 10.2 |
| **The same, with a limit on the excess, not the count** | 38.4 (1.81) | 34.0 (2.31) | 33.6 (2.22) | 11.1 | 7.3 | 10.8 | 10.2 |

With 20 devices a link now costs 1.3 points on wifi and 0.8 on sessions2, instead of 5.3 and 7.0. Nothing
in the counts tells such a link from a busy device, so 20 or 5 devices of abilene lose 2.2 and 4.4 points.
Five links in 100 devices still cost 3 to 4. A limit of 5 halves that, and costs all of abilene 2.

## The gain

With the interquartile mean, a wifi fleet that gained 8.3% showed an error ratio of 0.92, and 3.4% over
the devices' own regressions, which are better than the reference. A median would move in steps of 5%.

A new cluster showed -10% for 6 hours: version 1 forecasts the mean of persistence and the regression, and
its report stood that long. Reports now repeat as the count of held versions grows by half.

A recount of three agents' output then gave -1.6% where `status` showed -5%. The reports described other
rows and an unguarded model, in steps of 5%. The gain now comes with the daily counts: -2.0, -1.5 and -2.0%
for the fleet and two sites, against a recount of -2.1, -1.5 and -2.2% (a model of a few versions).

## Rules and constants in 0.4.0

Once 3 devices have 3 days of rows, the fleet shares one threshold, which a device keeps until its next contact, for at
most 2 days. Otherwise, after a restart, or if no common threshold holds the rate, a device sets its own from its past
rows.

One device, such as a flapping link, can take about a tenth of the others' false alarms (17% with 4 devices), and at
most 8 times its own rate. Beyond that it gets a higher threshold, which costs recall in a small fleet whose onsets are
on a few devices.

A device keeps its own flag where the probability is 30 times its onset rate, so a busy fleet does not hide a quiet
device's surges. A job that is due is flagged, with at least 80%.

No flag is set below a probability of 0.1%, or of 27% on a device without any past onset, so a quiet fleet stays below
the rate. A simulation's report keeps adjusting the threshold through the test period. A device gets each change half
its contact period after midnight.

# Bounding a row's influence, instead of rewriting history

## Problem

The detectors of `telemetry-cleaning.md` took a large value for a fault. They deleted a quiet access
point's backups, lectures and crowds, so none was flagged, and rescaled the history after a closure or a
sixfold rise. Two of their constants assumed Mbit/s. At some time in their files, 31 of 100 clean `wifi`
devices reported a fault, 36 of 100 on `cesnet` and 38 of 111 on `abilene`. The earlier measurement had
counted samples and mean error, which hid all of this. That design is in commit 9e6bc73.

## Design

| Part | Evidence that it needs | Replaces |
|---|---|---|
| Outlier bound | None. It keeps the onset, and yields to the newest row and to recurrence | Spikes, recurrent bursts, extreme days |
| Unit change | The *low* quantile moves by 350, at a jump, for 18 hours | A level-shift search with a daily profile and five checks |
| Overflow | A negative value, or 3,000,000 times a busy column's peak | Holding back any newest row above 100 times |
| Change share | A day's predicted changes exceeded its load, or the load has no precedent | Nothing |

The package went from 550 to 378 lines. A call takes 2.3 ms instead of 0.9 for a month of two columns.

The change share matters most, because it needs no diagnosis. The table has the error after a fault on
`wifi`, relative to a clean file's, with a central network refitted every 6 hours:

| Largest variance ratio | Earlier rows in kbit/s | Clean error / persistence's: `wifi`, `abilene`, generator |
|---|---|---|
| No limit | 4.32 | 0.9277, 0.7397, 0.7210 |
| 1 | 1.060 | 0.9283, 0.7397, 0.7239 |
| 0.5 | 1.055 | 0.9297, 0.7536, 0.7272 |
| 0.25 | 1.048 | 0.9361, 0.8040, 0.7606 |

We chose 1.3 with a squared share. Frozen for a test period, that still cost 0.6 points of gain on the
generator, where a flat weekend precedes Monday's surges. It also muted the forecast of a nightly
backup. The final rule compares the changes that were predicted for the last whole day with that day's
*load*, with a ratio of 2.5. It costs nothing on the generator or on `wifi`. With the default scale, a day below
0.3% of the scale gets persistence; adding that took the error after earlier rows in kbit/s from 1.001 to
0.972 of persistence's. After a wholly idle day the forecast is 0, even before a weekly job. The surge flag
does not depend on this rule.

Removing the detectors did not by itself fix a crowd of 200 Mbit/s: the median forecast of 25 `wifi` devices
was 19 to 86, because the regression reverts to its mean. Persistence above a multiple of every earlier day
fixes that. A multiple of 10 cost 0.3 points on `wifi`'s test period, and 20 costs nothing.

## What failed

- **Bounding every outlier, recurrent or not,** was not built: a nightly backup would lose its forecast.
- **Removing outliers one by one** cascades: without the highest, the second no longer recurs. All
  episodes above a level are now judged together.
- **No limit on an episode's length.** With half the days idle, the working week was the outlier, which cost
  0.9% on `wifi`. With at most 1.5 days it is 0.3% on the same days.
- **Naming a unit change if another column stays as usual.** It named 50% of the days in kbit/s on `wifi`,
  but also 14 of 100 clean files: one silent client looks the same. Naming every long outlier above
  50,000 times still hit 3. So on a link that is often idle, such faults are corrected without a name.
- **The 10% quantile as the lowest.** With idle nights, a weekend of rare background traffic was a new
  unit, and the next morning lost two forecasts. A column that is often idle must also move its 1% quantile.
- **A run of zeros that is longer than usual** named 10 `cesnet` hosts that were off. A column must now
  have hardly any other zeros.

## Results

These runs preceded the final form of the change share.

`python -m tools.cleaning_cost`, without a version, without and with cleaning:

| Traffic | Log RMSE | Recall, % | Devices with a fault |
|---|---|---|---|
| `wifi`, 100 devices | 0.11823, 0.11819 | 13.4, 13.4 | 0 |
| Nightly or weekly backups, lectures | Identical | 100, 100 | 0 |
| Crowds | 0.340, 0.327 | 0, 0 | 0 |
| A closure; a sixfold rise | Identical | Identical | 0 |

Of the whole clean files, 1 of 311 has a fault (63 before). At any of 60 times in each file, it is 0 on
`wifi`, 2 on `cesnet` and 3 on `abilene`. Those three all fall by a factor above 400 in the same row, for
a day.

`python -m tools.telemetry_faults`, without a version, over 12 kinds of fault:

| Set (devices) | Pooled error / clean | / persistence's | Worst device | Flags (clean) |
|---|---|---|---|---|
| `wifi` (24) | 1.000 to 1.051 | At most 0.998 | 1.33 | 83 to 136 (103) |
| Generator (6) | 0.996 to 1.015 | At most 0.81 | 1.08 | 52 to 58 (58) |
| Generator, a lasting factor of 8 | 1.092 | 0.87 | 1.23 | 43 (58) |

With the final change share, a lasting rise by 1,000 on those `wifi` devices gives 1.065 of the clean error,
1.009 of persistence's, and 1.48 for the worst device.

The table's last row is the price of not rescaling a real sixfold rise.

## One device's flags after a missing day

A test compares about 7 flags in 40 hours with those of a clean file, within 2. It had 2 against 6. Missing
rows earned no alarm budget, and one day with 12 false alarms had lowered the rate to about a quarter. With
budget for every row and a floor of 0.35, it has 5 against 7. The floor was chosen with that test in view
(0.25 and 0.5 miss by one flag), and takes `wifi`'s own-threshold rate from 2.12 to 2.34 a day. It does not
make single devices stable: 80% of 40 other devices meet that bound with any floor, and 72 to 85% with any feedback gain,
penalty or fold count. Their mean is 9.2 flags against 10.4.

## A second crowd

After one earlier crowd, a quiet office's forecast and upper forecast stayed at 10% of a steady 200 Mbit/s
for 90 minutes: on a log scale, the usual rows predict a large fall. Gains on inner splits (seed 101), with
persistence for an unscheduled load above a multiple of the busy load:

| Rule | `wifi` | `wifi`, scale 1 | `cesnet`, scale 1 | Generator |
|---|---|---|---|---|
| None | 7.01 | 7.69 | 0.65 | 10.18 |
| 100 times, from the first row | 7.37 | 7.63 | -6.76 | 10.08 |
| 100 times, 2 rows within a factor of 2 | 7.30 | 7.62 | 0.00 | 10.18 |
| **100 times, 3 such rows** | 7.20 | 7.61 | 0.57 | 10.18 |
| 10 times, 3 such rows | 6.49 | 7.11 | 0.57 | 9.46 |

So the first two rows of such a crowd are still forecast too low, and so is a smaller crowd: about 25% of
a load that is 8 times the earlier peak. The upper forecast covers both, because it keeps any rare load.

## Row intervals

The horizon is a number of rows, so devices with different intervals pose different problems. An interval
in the manifest would need a default, and would stop every fleet that has another. The first device's
interval would let one wrong device stop the rest. So the leader publishes the median of the reported
intervals. Computing it in the participation scan failed: that scan is never due while rounds end
before their deadline.

# What counts as evidence of a telemetry fault

## Problem

The detectors that `bounded-influence.md` kept still judged a shape alone. A steady ramp of 40 rows was a
`counter`, 80 rows at the line rate or with an equal client count were `stuck`, a closure was `zeros`, a new
camera on an idle link was a `unit_change`, and one download was a `spike`. The first two stopped training.
The three real sets have few such cases, so their fault counts had not shown it.

## Decision

A rule names a fault only with evidence that traffic does not produce. The estimators handle the rest.

| Name | Evidence | No longer evidence |
|---|---|---|
| `counter` | It ends 3,000,000 times above the peak, or rises unevenly for 18 hours | 20 rises |
| `stuck` | A whole row repeats, with a count that otherwise changes in nine rows of ten; or [one column](#one-frozen-column) does | A constant rate that could be a limit |
| `zeros` | Every correlated column shows a load | A first run of zeros |
| `unit_change` | The spread and the relative changes are preserved too | A jump of all quantiles |
| `spike` | An integer's limit, a negative value, or a factor of 3,000,000 | One row at 300 times the peak |

## One frozen column

At first only whole rows were `stuck`. That named no gauge that holds its last reading beside live columns, and
nothing in a file with one column. The value itself is evidence: a configured limit has at most two significant
digits, recurs, or is the peak. Such a value is named only after 18 hours beside a changing column, because a
measured rate of a saturated link is not exactly equal for that long.

With the target frozen for 6 hours at a day's 80% quantile, 111 of 111 `abilene` devices and 87 of 100 `cesnet`
devices name it. None of `wifi` does: its targets have real plateaus. No clean file of the three sets is `stuck` at
any of 25 times. Counting repetitions only among values of a similar size named 73 on `cesnet` and 2 on `wifi`.

The rule for whole rows names no further frozen row on those 311 devices or 100 generated ones. Removing it was wrong
all the same: only that rule names a frozen row of small integers.

## A constant run that has no name

Without removal, a constant day did harm. On `abilene`, its rows probably filled the upper tail of the logits, from
which a device takes its threshold. The table has the error and the flag count relative to a clean file's,
for the two days from one day after the run, without a version (12 to 24 devices):

| Treatment | Generator, 42 Mbit/s | `abilene`, zeros | `abilene`, 42 Mbit/s |
|---|---|---|---|
| None | 1.141, 0.84 | 1.016, 0.71 | 1.027, 0.52 |
| **Only its first 3 rows are fitted, or set the scale** | 1.006, 0.96 | 0.999, 1.08 | 1.006, 0.52 |
| Also missing in the inputs | 1.006, 1.08 | 1.000, 1.02 | 1.002, 0.70 |

The chosen one (`mask_plateaus`) changes no value. Its first form applied to any run of a rare value, which
was 30% of `wifi`'s files: that set has real plateaus, and a first night is a rare run of zeros. A run must
now exceed all other repetitions together, which left 3 to 8%. It must also have 72 rows. With 36, one real stream
of 40 rows doubled the scale of a `wifi` device that had 96 nonzero rows. Its later loads were then not rare, which cost the
fleet 0.57 points on one inner split.

## Changes of unit

We listed every candidate span in the clean files, every 6 hours, and after injected changes. The thresholds
were chosen on these same files. The figures are the devices that have a match one day after a lasting fall by 1,000:

| Rule | Clean files with a match: `wifi`, `cesnet`, `abilene` | `wifi` | `cesnet` | `abilene` |
|---|---|---|---|---|
| Three quantiles, each with its own threshold | 3, 1, 1 | 31 | 54 | 101 |
| Also equal volatility, within 2 | 1, 1, 0 | 27 | 51 | 98 |
| Also equal spread, within 5 | 1, 1, 0 | 21 | 40 | 95 |
| Five quantiles with one threshold; the spread only on busy links | 0, 1, 0 | 36 | 60 | 100 |

The final rule is close to the last. Its 99% quantile, and the 1% quantile on busy links, had to go: a second
faulty span in the file decides them. The mean of the shifts passed a real rise by 100 on weekdays, so a busy link
uses its 10% quantile. Half of `wifi` stays unconverted, because its real daily medians vary by 1,000.

A holiday whose traffic has the usual shape at a thousandth of the level is still a change of unit. After it, the
history stayed divided by 1,000 for up to 18 hours, so the returning traffic was a crowd: 33 flags instead of 3, and some
rows were bounded. On a busy link, the oldest rows are now never converted while the newest 18 have their level.

## A fault in the measurement

Both tools polled after several rows. If a bounded crowd ended inside such a batch, its last rows got no
forecast. `telemetry_faults` omitted their errors, and `cleaning_cost` compared all later forecasts with the
wrong rows. It showed as an error of 2.5 times the clean one with batches of 18. Such batches are now polled row by row.

## Results

All runs are without a version, with each device's own threshold and `--batch-row-count` 24 to 60. Except for
`cleaning_cost` on `wifi`, they skipped the calibration of `upper_forecast`, which these figures do not use.

`python -m tools.cleaning_cost`, without and with the cleaning and `mask_plateaus`:

| Traffic (devices) | Log RMSE | Recall, % | All files with a fault at any of 60 times |
|---|---|---|---|
| `wifi` (100) | 0.11338, 0.11338 | 13.4, 13.4 | 1 of 100 |
| `cesnet` (24) | 0.49377, 0.49377 | 7.0, 7.0 | 1 of 100 |
| `abilene` (6) | 0.26486, 0.26486 | 25.8, 25.8 | 0 of 111 |
| Backups, lectures (3) | Identical | 100, 100 | 0 |
| Crowds (3) | 0.26785, 0.26748 | 0, 0 | 0 |
| A closure (3) | Identical | 0, 0 | 0 |

`python -m tools.telemetry_faults`, with 9 kinds of fault:

| Set (devices) | Pooled error / clean | / persistence's | Worst device | Flag counts that are over 25% off |
|---|---|---|---|---|
| `wifi` (60) | 1.000 to 1.056 | At most 0.94 | 1.92 | Counter 1.28, dates 1.29 |
| `cesnet` (24) | 1.000 to 1.030 | At most 0.76 | 6.4 | A rise by 8: 1.62, zeros 1.25 |
| `abilene` (18) | 0.995 to 1.034 | At most 0.82 | 1.58 | A rise by 8: 1.26, one constant value 0.63 |

Each worst device follows a lasting fall by 1,000. After a rise by 8, the onset margin is still the mean of
the old level, so more rows are onsets; a real rise does the same.

A removed day earns alarm budget and spends none. With later changes to the threshold, the counter on `wifi` gave
1.19 in a replay with batches of 48. Half the budget for missing rows gave 1.15, which was not worth a rule.

## Rules and constants in 0.4.0

| Name | Condition | Effect |
|---|---|---|
| `spike` | A negative value in a column that has few, an integer's limit, or values 3,000,000 times all others | Removed |
| `unit_change` | For 18 hours, a column's values have all jumped by a factor above 100,000 | Earlier rows are converted to the newest unit, from a factor of 250 on. A temporary change is removed |
| `counter` | A column rises like a cumulative counter, and no option lists it | Removed once it has ended. Until then, training stops |
| `stuck` | A column holds one value above its idle level for hours, and no rate limit explains it | Removed once it has ended. Until then, such a target stops training |
| `zeros` | A column is zero for 3 hours while the others show a load | Removed once it has ended |
| `gap` | No values for 3 hours | None |
| `wrong_dates` | The clock steps back, or dates are before 2000 or differ from the coordinator's clock by over 15 hours | Rows dated after the newest one are not used. Training stops while the newest row is in the future or before 2000 |
| `stale` | No new target for 30 minutes and 6 intervals. A file that is empty or that old at the start is reported at once | Training stops after that timeout |
| `invalid_file` | A read error, a missing column, invalid lines, another interval or series, or a target that is never positive | Valid values are still forecast. Training stops for a read error, a missing column, a shorter interval or a second series |
| `other_interval` | Its row interval differs from the fleet's median by a factor above 1.4, so it has another horizon. The median omits devices that are quarantined, have an ambiguous file or have missed 16 contacts. The coordinator sets this name; the device does not log it | The device gets versions, but does not train |
| `output` | A forecast cannot be computed or written | The other output and training continue |
| `hook` | The program that sets the width failed or timed out | It is retried. Training continues |
| `busy` | The busy signal was set at the last check-in; it is not logged | The device gets versions, but does not train |

The rules apply to every column, and forecasts are in the unit of the newest rows. A large value alone is no fault, though a
rare episode 20 times above all other rows weighs less in the fits. What the rows cannot distinguish from traffic is traffic: a
factor of 8, constant rates (a shaper or a camera), or zeros in all columns (a closure).

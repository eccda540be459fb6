# Cleaning telemetry, and forecasts that outlive faults

`bounded-influence.md` and `fault-evidence.md` describe what replaced these detectors, and why.

## Problem

A device fits its statistics to 28 days of rows, so one bad day spoiled four weeks. With the released
regression, a daily spike multiplied the error by 2.4 to 7, a day as a raw counter by 1.1 to 1.3, and a
lasting change from bit/s by up to 3.6. The difficulty is that real traffic looks faulty. On `cesnet`
the highest value is up to 880 times the median daily peak. On `wifi` nonzero values cover six orders
of magnitude, and access points are exactly zero for days.

## Design

`clean_telemetry` is a pure function of the rows so far. A state machine would decide sooner, but
would keep a wrong decision, and would depend on the time of the last restart. The newest rows define
the unit and are never rescaled, so a wrong decision spoils only the history, and only until more rows
arrive. Simulated devices repeat the cleaning every 6 hours of the test period, on the rows so far.

| Detector | Rule | Why |
|---|---|---|
| Spike | An empty range of a factor 100 in the sorted values | Heavy tails have no such gap. Recurrent bursts need 10,000, or a nightly backup would be removed |
| Extreme day | The same with a factor 30, in the daily peaks | On `wifi` a day in kbit/s overlaps the real values |
| Level shift | The span with the largest sum of log levels above a threshold, after the daily profile | One search finds temporary and lasting changes |
| Counter, constant | Run lengths, against the column's usual ones | |

Three checks on a level shift came from looking at its false positives:

| Version | Clean cost on wifi, cesnet, generator | Failure |
|---|---|---|
| Abrupt, and beyond the usual variation | -0.3%, 0.6%, 0.3% | Weekends were a factor of 1/8, and real bursts one of 1,000 |
| Also: the range must move at both ends; a short span must leave it | 1.0%, 0.0%, 0.0% | One idle client on `wifi` was a new unit |
| Also: on a link that is often idle, only large shifts of large values; idle holidays are kept | 0.03%, -0.06%, 0.00% | |

`abilene` gains 0.09%, because its routing changes are removed. With all values multiplied by a
million the costs are 0.21, 0.01 and 0.00%. These figures use the released regression on every device,
refitted every 1.3 days and scored on the next 2 hours. The thresholds were chosen on the same series.
A fault is named within the last day on 2.7% of `wifi`'s samples (mostly `zeros`), 1.2% of `cesnet`'s,
0.3% of `abilene`'s and none of the generator's.

Of 1,500 random mixtures of up to 4 faults, 3 left more than 12 wrong values (at most 42). Two faults
with a few valid hours between them were first taken for one span; a span is now split at a return.
The property test later found a weekend in kbit/s that was missed whole: the weekday profile hid its
first rows, so its start did not look abrupt. Edges now extend to the nearest jump. Of 8,000 random
mixtures, 11 still break one of the test's bounds, against 14 before.

A call takes 1.7 ms for 28 days of 2 columns, on a busy machine. Summing between threshold crossings
and computing the profile from hourly means brought that down from 2.1 ms.

## What cleaning cannot do

On a link that is often idle, a lasting division by 1,000 looks like a quiet day. The guard has to
cover it. Error relative to persistence, without a model, refitted every 2 hours:

| Guard | wifi, clean | wifi, earlier rows in kbit/s | generator, clean |
|---|---|---|---|
| Half-life of 720 rows | 0.924 | 0.999 | 0.774 |
| 24 rows whenever that has more evidence | 0.934 | 0.957 | 0.798 |
| 24 rows with 3 standard errors more evidence (chosen) | 0.925 | 0.961 | 0.775 |

Frozen for a whole test period, the last one cost 0.26 points of gain on `cesnet`. So it is a separate
`Guard.short_term`, which only an agent that refits uses.

Without a model the guard first read the last 384 rows, which could be one idle weekend. Frozen, its gain
was then -2.5, -0.1 and -2.1% on three splits of `cesnet`'s training period; with all rows it is 0.2 to
0.3%. A half-life of 2,000 rows instead of 720 gained up to 0.1 points, and was mostly better with a
bad model too. `wifi`'s figures in the table became 0.918 and 0.972. Standard errors over blocks of 12
rows gained about 0.05 more, but lost up to 1.9 with a bad model, and were rejected.
`guard-prior.md` has the later changes.

A history that is wholly zeros or a counter is lost, and the device is a new one: in the next days its
regression was 4 to 17% worse than with the real history.

## Other decisions

- **Old files.** Stopping training at once on a file that ended long ago would break every trial with
  a recording. It is reported at once, and training stops after 30 minutes without a new row.
- **History.** Rows expire by count, so a wrong clock cannot erase them. Raw rows are stored, so that a
  wrong cleaning is never permanent.
- **Output.** `O_NONBLOCK` would change a terminal or pipe for other processes, and a writer thread
  costs memory. The agent polls the descriptor instead.
- **Memory.** A forecast during training sets the 128 MB tier's peak. Reusing the training's statistics
  for it saved nothing, because its inputs are as large as a fit. A refit and a suspended calibration at
  that moment added 2 MB or more, so both wait. A fixed `mmap` threshold lowered the peak from 63.3 to
  61.4 MB.

## Recovery of a whole agent

`python -m tools.telemetry_faults`, with centrally trained weights: the two days from one day after a
spike, a day of kbit/s, a counter, zeros or wrong dates, or a lasting change of unit.

| Set (devices) | Pooled error / clean agent's | / persistence's | Surge flags (clean) |
|---|---|---|---|
| generator (6) | 0.997 to 1.028 | at most 0.76 | 67 to 75 (75) |
| `cesnet` (10) | 0.993 to 1.002 | at most 0.73 | 56 to 72 (63) |
| `abilene` (6) | 1.000 to 1.010 | at most 0.90 | 8 to 10 (9), but 1 after a lasting factor of 8 |
| `wifi` (16) | 0.978 to 1.020 | at most 0.98 | 87 to 100 (88), but 17 after a lasting factor of 1,000 |

Single devices vary more: up to 1.12 on the generator and 1.25 on `wifi`, and 71 for one `wifi` device
after a lasting division by 1,000. On `wifi` a history in Gbit/s looks idle, so it is not converted.

A repeat of the spike, the counter and the lasting division with the guard of `guard-prior.md` gave at
most 1.042 (`wifi`) and 0.974. `abilene` then had 7 flags instead of 12 after the counter.

## The cost of cleaning with 0.3.0

On `wifi`, cleaning changes the error by less than 0.1%, and not the onset recall (`python -m tools.cleaning_cost`).

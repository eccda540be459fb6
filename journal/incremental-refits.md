# Incremental refits: one path for the agent and the simulator

## The problem

An agent fitted its whole history again for each row, so replaying it cost 30 to 100 ms a row. `simulate` therefore froze
the fits for generated telemetry, for every evaluation but the last, and in the examples. A frozen reference loses more than
a frozen agent, so the published 8.6% on `wifi` was really 5.5% ([frozen fits](bugs/frozen-fits.md)). That entry also says
that the fits cannot be updated incrementally, because each row changes the scaling and the folds. That was the wrong
guess: the scaling and the folds hardly matter from row to row, and only the regression's coefficients do.

A second problem had the same cause. The guard, the classifier and the upper forecast were refitted by counters that began at
the agent's start, so a restarted agent gave other outputs than a running one.

## The design

An output is a function of the cleaned rows up to its origin and of the weights (`forecasting/blocks.py`).

- Refits are at rows that the rows themselves determine: multiples of up to 256 since the Unix epoch, and rows that outdate the
  statistics (`refit_rows.py`). The first row of a fit is fixed with them, so that a moving history changes nothing in a block.
  This costs up to 320 of the oldest rows.
- Within a block the regression takes in each outcome exactly. One Cholesky factor gives the sequential forecasts of 64 rows.
- Guards are fitted every 12 rows, all of a block in one call.
- What does not depend on the weights is gathered once, and scores the weights of every evaluation.

The agent runs this code for one row, and the simulator for a block. In `tests/simulation/test_agent_replay.py` they agree to
the 6 digits of an output line, also across a restart.

## Quality

The same weights (one day without sockets, seed 51), against 0.3.1's fits at each row, in percent of the exact reference's
log RMSE. The rows are the test periods, and no constant was changed after seeing them.

| Gain, %: without a version; with it | Devices | 0.3.1 | Blocks |
|---|---|---|---|
| `wifi` | 100 | 3.28; 5.17 | 3.32; 5.29 |
| `abilene` | 10 | 4.22; 4.30 | 4.23; 4.28 |
| `cesnet`, both with the whole history | 8 | -0.13; -0.21 | -0.26; -0.19 |
| The built-in generator | 6 | 2.68; 8.69 | 3.12; 9.05 |

The whole agents, with cleaning and their real history:

| 0.3.1; blocks | Log RMSE | Onsets flagged | False alarms | Coverage of the upper forecast, % | Its pinball loss | ms a row |
|---|---|---|---|---|---|---|
| `wifi`, 20 devices | 0.08080; 0.08089 | 16; 16 | 158; 156 | 90.3; 89.3 | 0.0320; 0.0327 | 30.8; 0.67 |
| `cesnet`, 9 devices, 800 rows | 0.42152; 0.42106 | 16; 17 | 79; 78 | 91.1; 91.2 | 0.1267; 0.1281 | 51.8; 0.90 |

**The upper forecast is 1 to 2% worse.** Blocks of 64 rows recover half of that on `wifi` and none on `cesnet`, at twice the time.

Each change alone, on all of `wifi`:

| Variant | Without a version; with it | µs a row, forecasts only |
|---|---|---|
| The product | 3.32; 5.29 | 160 |
| No update of the regression within a block | 2.97; 5.07 | 125 |
| No refit after a jump | 3.61; 5.38 | 105 |
| Blocks of at most 32 rows | 3.37; 5.16 | 405 |

The refits after a jump were expected to help, and on `wifi` they do not. They stay, because a scaling from idle rows must not
serve a busy link for a day, and because `wifi`'s test period must not choose them.

A first comparison showed `cesnet` 0.5 points worse. The baseline had used all 8,070 rows, but an agent keeps 28 days, or
4,033. Earlier figures for `cesnet` without that limit are too high by about as much.

## The reference

Its definition is a new fit at each row. `evaluation/reference.py` solves at each row from cumulative Gram matrices, and scales
each penalty by its column's variance up to that row, which equals a new standardization. Only the means and units are older, by
at most a fortieth of the rows.

| On `wifi` | Added to every gain, in points | Largest difference of a log forecast |
|---|---|---|
| A whole fit every 12 rows (an earlier experiment) | 1.1 | |
| Cumulative Gram matrices with a 72-row-old scaling (the same) | 0.5 | |
| New scalings as in the product, with constant penalties | 0.020 | 0.067 |
| **The product** | **0.004** | 0.009 |

It adds at most 0.004 points on the other three sets too.

## Time

CPU µs for each test row, on a busy AMD EPYC VM:

| Step | `wifi` | `abilene` | `cesnet` | The generator |
|---|---|---|---|---|
| Cleaning, every 12 rows | 300 | 60 | 260 | 130 |
| The reference | 90 | 50 | 120 | 70 |
| Forecasts with the first weights | 160 | 90 | 150 | 100 |
| Forecasts with each further version | 26 | 20 | 25 | 19 |

With the surges and the upper forecast, the first weights take about 330 µs on the generator. The arithmetic alone would need
about 10 µs for a version (2.5 to 4 passes of 0.1 MFLOP for a row, with the guard's samples), and about 20 µs for a block's share of
100 inputs on 8,000 rows. The rest is NumPy's overhead for each call. `scenarios/demo.toml` with 64 devices took 114 CPU seconds
instead of 107, with 24 prequential evaluations instead of frozen ones (one run each).

A file with a fault in its history is cleaned at each row, for about 2 ms. While the cleaner keeps revising old rows, as in the
first hours of a new unit, each row is a block: 11 to 15 ms a row over such a half day.

**Rejected:** keeping each evaluation's weights and scoring all at the end. It needs no cache of inputs, but 65 MB for each
version at real size.

## The agent's own time and memory

The simulator's speed comes from batching, which an agent cannot use. With blocks alone, its row took 67 ms instead of 87 (28 days,
no `target_scale`). It now assembles the networks' inputs only for the block and 400 rows before it, and keeps the flag's state at
the block's start. Three alternating runs of 96 rows on a saturated machine, without reading and cleaning:

| CPU ms a row | 0.3.1 | Blocks, format 3 | Blocks, format 4 |
|---|---|---|---|
| The generator, 28 days, no `target_scale` | 94, 97, 106 | 49, 52, 55 | 47, 65, 54 |
| `wifi`, 13 days | 27, 34, 35 | 23, 25, 29 | 35, 39, 36 |

**The goal of a fifth is missed.** The signals with a long memory (phase sums, seasonal means, the surge inputs) still read the whole
history, and a series takes about 2 ms of NumPy calls at any length. A state for each rolling statistic was estimated at 15 to 20 ms
for both cases, and was not built: every signal would need a second, stateful form. [That was wrong](row-cost.md).

The first version raised the smallest tier's peak with ten columns from 62.6 to 64.3 MB. The guess was the Cholesky factor of a whole
block, and chunks of 64 rows changed nothing. A trace of the resident size at each function's return showed the causes: the weights
were built beside a series, and a due calibration held its inputs through a training. With both fixed, and at most 8,064 cells in the
series for cold starts, format 4 takes 63.1 MB.

## Rules and constants in 0.4.0

The guard is refitted every 12 rows and after each version, except during training, and `upper_forecast`
and the surge classifier at least every 256 rows. The regression needs about 20 rows and no version. A restart repeats every fit.

When a forecast is late:

One can wait for a training step, a write of the residual, or a connection attempt
(5 seconds and a name lookup). With a slice of over 500,000 weights, refits follow it in short steps, and that of `upper_forecast`
only while the device is not busy. Until the first, `upper_forecast` uses the errors of persistence.

In the simulator:

The outputs equal an agent's, also after its restart, with two exceptions. With a slice of over 500,000 weights, an agent
calibrates after the row at which that is due. And in a faulty file, the simulator can miss a correction that the
agent withdraws within 12 rows. `evaluation.refit`, `--refit` and `--no-refit` have no effect.
Each evaluated device holds 2 to 4 MB of inputs for a week of test rows, and a shard queues up to 128 MiB of weights.

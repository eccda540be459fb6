# Pretraining the quantile branch

## The problem

A fleet of 100 access points has too few bursts to learn a distribution, and a new fleet has learned nothing. A start that can be
shipped and rebuilt must come from no public set and from no generator that scores. [quantile-branch.md](quantile-branch.md) has
the method of the figures, and how the fleet uses the result.

## The design

- **The prior** (`tools/pretraining/prior.py`) sums sessions, gatherings, aggregated traffic, bursts and periodic jobs, with outages,
  trends, saturation, rounding and missing values. Intervals range from 10 s to an hour, horizons from 1 to 48 rows, and histories
  from 16 to 8,000 rows. Nothing in it is fitted. But it was written with knowledge of the project's
  generators, of the public sets' descriptions and of an earlier prototype's prior, so those sets are no independent test.
  It was widened once, after a look at plots of the three sets' training periods: bulk transfers, users who leave as a site
  empties, passers-by, limited clients, counts of partial rows, packet sampling, interpolated polls and more arbitrary periods.
- **The 193 inputs** need no fit. The target is described twice: on the loss's log scale for the mean, and on the device's own for
  the quantiles, because a capacity can lie far below `target_scale`. Seven running slopes tell the network how this device has
  reverted so far. No input was ablated.
- **The outputs** are a mean with a Huber loss, and twelve quantiles each for the horizon and the next row, with a pinball loss.

## More rows and steps

Gain of the network alone over the refitted reference, and in parentheses the percentage of congested minutes below the best
reactive rule, on the inner splits. A step has 16,384 rows.

| Width x blocks, weights, rows, steps | Prior: Huber, pinball | `wifi` | `cesnet` | `abilene` | `builtin` | `sessions2` |
|---|---|---|---|---|---|---|
| 64x2, 80,000, 8 million, 1,000 | 0.3745, 0.1351 | 4.1 (17.5) | 0.1 (5.2) | 1.2 (5.7) | -2.3 (7.4) | 0.4 (4.6) |
| 96x2, 169,000, 24 million, 4,500 | 0.3710, 0.1329 | 4.1 (18.9) | 0.2 (6.2) | 1.6 (6.5) | -0.6 (9.6) | 1.2 (5.3) |

Those two had nine levels and the first prior. The next table has the gain of an equal mix with the guard's forecast without a
version, and the minutes, on 48 devices of each generator. *Tuned* is 640 further steps of 4,096 rows from the first row's weights.

| 96x2 | `wifi` | `cesnet` | `abilene` | `builtin` | `sessions2` |
|---|---|---|---|---|---|
| First prior, 4,500 steps | 4.38 (18.3) | 0.51 (6.2) | 2.35 (6.4) | 4.09 (8.6) | 1.85 (4.9) |
| Tuned on the first prior | 4.36 (19.1) | 0.51 (6.2) | 2.30 (6.4) | 4.30 (8.8) | 1.87 (4.8) |
| Tuned on the wider prior | 4.52 (19.3) | 0.51 (5.7) | 2.36 (6.6) | 3.94 (7.9) | 1.82 (4.8) |
| **Wider prior, twelve levels, 9,000 steps** | 4.72 (17.3) | 0.49 (6.2) | 2.41 (6.6) | 3.83 (8.1) | 1.98 (5.1) |

Twice the steps gain little, so the guess that longer pretraining would close the gap on `abilene` was **wrong** at this scale.
That run took 38 minutes on 4 busy cores. Ten requests for a GPU got none, so the tool's GPU path has never run.

## Inputs that were not added

Each was fitted linearly to the residual of the equal mix, on other devices than it was scored on. That is a weak test, because a
network could use them better, but each would also cost a pass over the history for every row. Large sets use every third row.

| Gain | `wifi` | `cesnet` | `abilene` | `builtin` | `sessions2` |
|---|---|---|---|---|---|
| The mix | 4.38 | 0.53 | 2.02 | 3.12 | 1.67 |
| Any period up to 192 rows, from the autocorrelation of 1,024 rows | 4.31 | 0.52 | 1.75 | 3.11 | 1.64 |
| The outcomes of earlier rows with a similar shape | 4.56 | 0.51 | 1.95 | 3.37 | 1.80 |
| A device's own ridge regression on the network's features | 4.33 | 0.52 | 2.22 | 3.88 | 1.85 |

## An ensemble instead of more training

The weights from the wider prior had bought mean error with congested minutes. The network alone, on the second and third quarters: gain over persistence, and
the log loss of congestion in percent, for capacities at the quantiles 0.8, 0.9 and 0.95. *Minutes* is their mean on `wifi`, where a point is a few rows.

| | `wifi` | `cesnet` | `abilene` | `builtin` | `sessions2` | Minutes |
|---|---|---|---|---|---|---|
| First prior | 9.61, 7.865 | 25.01, 18.040 | 17.87, 15.705 | 21.02, 14.531 | 15.36, 15.711 | 14.5 |
| Wider prior | 9.68, 7.849 | 24.94, 17.993 | 17.85, 15.717 | 20.47, 14.567 | 15.43, 15.676 | 12.6 |
| That, with 12 more inputs and 5,000 more steps | 8.83, 7.899 | 24.94, 17.986 | 17.70, 15.736 | 20.68, 14.529 | 15.26, 15.629 | 12.4 |
| The mean of the last two | 9.55, 7.831 | 25.00, 17.966 | 17.88, 15.699 | 20.72, 14.517 | 15.46, 15.630 | 12.8 |
| The mean of the first two | 10.02, 7.800 | 25.08, 17.980 | 18.04, 15.653 | 21.01, 14.493 | 15.58, 15.654 | 13.4 |
| **The same, after tuning the first on the wider prior (shipped)** | 10.04, 7.801 | 25.07, 17.975 | 18.03, 15.654 | 20.88, 14.530 | 15.54, 15.668 | 13.7 |
| The mean of the first three | 9.95, 7.793 | 25.10, 17.958 | 18.03, 15.652 | 21.05, 14.470 | 15.59, 15.622 | 13.2 |

Two networks from separate runs err differently on real traffic, and their mean beats the wider prior's on every set. The prior of the second hardly matters. It costs
about 0.5 ms a row, and no memory, because the layers are read one at a time. The correction reads only one member's features, so the manifest is the same.

The shipped members are the last two rows of the second table. `tools.pretraining` trains both from the start on the wider prior, with two seeds, so it
gives weights of the same kind, and not the same file. That run has not been made.

**Failed:** inputs that say what followed the device's earlier rows of a similar load (`experiments/learning/precedent_inputs.patch`). After 800 steps, they lowered
the log loss by 0.2 to 0.6% on three sets against a control. After 5,000 steps on 12 million rows, the network had overfitted the prior (Huber loss 0.3701 instead of 0.3671).

## Does a larger model earn its size?

Not at the effort that was affordable. All three had the same 6 million rows and 600 steps, one seed and one learning rate.

| Width x blocks, weights | Prior: Huber, pinball | `wifi` | `cesnet` | `abilene` | `builtin` | `sessions2` |
|---|---|---|---|---|---|---|
| 32x1, 15,000 | 0.3808, 0.1394 | 3.8 (17.5) | -0.5 (2.7) | 0.7 (5.0) | -5.2 (4.7) | -0.9 (3.3) |
| 96x2, 169,000 | 0.3751, 0.1355 | 4.2 (18.1) | 0.0 (4.8) | 1.2 (5.8) | -3.4 (6.8) | 0.3 (4.6) |
| 192x3, 929,000 | 0.3750, 0.1343 | 3.5 (16.5) | 0.0 (5.7) | 1.3 (5.7) | -1.7 (8.6) | 0.5 (5.1) |

The first step in size pays on every set. The second pays only on the generators, and less than training the shipped size 7.5
times as long. It would also cost 5 times the CPU of the network, and memory that the smallest tier lacks. Two members of the shipped size do earn theirs. The large model is
undertrained here, and no GPU could be had, so the question stays open for long runs and for millions of weights:
`python -m tools.pretraining OUT.bin --row-count 60000000 --step-count 9000 --member-count 1 --sizes 96x2 256x3`.

# Turning a model's first day of bytes into learning

Gains are in percent. Unless stated, they are from `tools.learning.sweep` with `cache`: real training of shell 0,
the simulator's offline periods, tuning seeds from 101, and inner splits. Triples are `sessions2`, the built-in
generator and `precursors10`, whose central networks gain 6.2, 15.0 and 13.9. Most are single runs. Seeds differ by
up to 0.2, 0.5 and 1.7. Tuning took about 910 trials, 216 of them in one evolution strategy.

## Problem

After [the Kronecker step](server-optimizer.md), 4,000 devices needed 0.52 days on `sessions2` with 10 MB, and 0.35 on the
built-in generator with 100 kB. With 10 MB, they had then used at most 139 kB. With 100 kB, a contact of the 128 MB tier
paid 2,400 bytes of overhead to send 240.

## Each change alone

Each row removes one change from the final recipe: 1,200 devices, 100 kB, gain after 0.04 days, means of two seeds.

| | `sessions2` | Built-in | `precursors10` |
|---|---|---|---|
| **The final recipe** | 4.83 | 13.00 | 10.41 |
| 1% of the slice, instead of 1% of the whole model | 4.11 | 12.04 | 7.67 |
| 45% of the day's bytes for the fast pace, instead of 75% | 4.45 | 12.53 | 9.24 |
| Heads that start at zero, with the earlier first layer and lattice | 4.55 | 12.64 | 8.27 |
| 12 local steps instead of 24 | 4.60 | 12.87 | 10.56 |
| The earlier momentum, gap decay, metric and gain on later layers | 4.75 | 12.99 | 10.06 |
| Second moments that are not centered | 4.79 | 12.96 | 10.35 |
| Full weight for a version with a long sum (see below) | 4.85 | 13.08 | 10.82 |
| All but the last together | 3.30 | 10.76 | 5.87 |

The second row overstates its gain: in these trials every tier sends as the narrowest does, and the wider tiers already sent more.
Through `sparsefed simulate` (4,000 devices, seed 101, before the 24 steps), every tier reached the target after 0.024 days on
10 MB and 0.034 on 100 kB, and after 0.064 on `sessions2` with `target_scale = 1`.

- **The uplink.** On 10 MB, 25% of shell 0 instead of 8.4% gained only +0.05, -0.06, +0.6. At 1,625,000 parameters, 1% of the
  model would make the device rewrite its exact residual, so the count stops at a third of the stored change's values.
  Real size is at that limit already. After the first day the count returns to 1% of the slice. The gain then fell by at most 0.04.
- **Random heads.** With heads at zero, the kernels have no gradient until the heads have moved. A small first layer keeps the
  random output small. The search raised the heads from 1.3 to 2.3, and found little else.
- **24 steps.** The simulator charges `training_seconds` for any number of steps, which is why they were rejected before. They
  now apply only up to 2,000,000 parameters, where they are at most a quarter of the work at real size, and `stc` gets them too.
  Emulated agents of 0.2.0, which do not limit their change, lost 0.3 with them, so format 2 keeps 12.
- **Centering** gained +0.0, +0.2, +0.3 on 10 MB, which is within the noise. It stays because it costs one subtraction.
- **The pace's cost.** On 100 kB, a device then has contacts at a rate of five a day.

The real sets did not change within the noise (100 devices, 100 kB, day 4, two seeds): `wifi` 8.6 to 8.7, `cesnet` 0.86 to 0.82,
`abilene` 2.70 to 2.63. A finer first lattice then gave `abilene` +0.15, and half of that step was kept.

## Wrong guesses and failures

On 10 MB, after 0.03 days. `experiments/server_optimizers.py` runs those named in parentheses.

| Tried | Difference |
|---|---|
| An exact downlink at the same rate; at half of it | -0.5, -0.9; -0.2, -0.5. After a day, +0.1 |
| Exact magnitudes in the update | 0.0, +0.1 |
| No residual, to measure the delay of error feedback (`no_residual`) | 0.0, -0.4 |
| Each device whitens its first layer's change | -0.05, -0.2, -0.3 |
| Shorter steps in the directions of the largest eigenvalues | -0.45, -0.5, -0.9 |
| Heavy-ball instead of Nesterov momentum | -0.3, -0.2, -0.3 |
| Moves chosen without the metric, on 100 kB | -0.1, -0.4, -0.3 |
| 48 passes for the moves, with a metric power of 0.35 | 0.0, -0.1, +0.1 |
| A downlink share of 0.35; of 0.12, on 100 kB | +0.15, +0.1; -0.3, -0.25 |

The master weights' mean output oscillates from one version to the next, which looked like the bottleneck. But every way of
damping that direction lost. The published weights oscillate far less, so the lattice and the dead zone already filter it.

A finer lattice for ample budgets is the best option left: the exact downlink gains 0.1 to 0.4 late in a run. It needs moves
of several steps for small budgets, because the lattice is fixed when a cluster is created. It was not built.

## A cheaper step at real size

`eigh` takes two thirds of the step. Decomposing each block only in every fourth version (`stale_spectra`) was rejected. With
768 devices and 16,250,000 parameters, it lost 0.2 and 0.6 after 0.015 days, and 0.1 after 0.03. And with every second version,
the loss of the test's regression rose 21-fold. Probably an update outside the old basis gets only the damping as its divisor.

## Why `stc` won on `wifi`

Mean gain over 1.5 days, two seeds, with `stc`'s preset of that time:

| | Split 0.5 | Split 0.75 | Test period |
|---|---|---|---|
| `stc` | 6.85 | 7.21 | 8.88 |
| The earlier recipe | 8.58 | 8.32 | 8.34 |
| The new recipe | 8.58 | 8.56 | 8.83 |
| The same, with an exact downlink | 8.71 | 8.69 | 8.97 |

It wins only on the test period, so neither the lattice nor the move limit explains it. No constant was chosen from this table.

## Faulty devices in the fast pace

A faulty device sends about four updates at the norm bound before its quarantine, and the fast pace on 100 kB has only 15
contacts. Healthy devices limit their change to 0.13, so the norm of a sum shows such versions: it was 2 to 7 times
what they can produce. Gain after a day, with 35 of 100 emulated devices faulty; 12.05 without faults:

| | Constant | Sign flip |
|---|---|---|
| No rule | 5.9 | 7.3 |
| Each version's mean has the same norm (`version_normalization`) | 6.1 | |
| And healthy changes are 4 times as large, up to their limit | 6.6 | |
| **Rate and mean are divided by the square of the excess** | 11.0 | 11.1 |
| The same, with the threshold at 0.6 of it | 10.7 | 10.5 |

Through `simulate` (60 devices, one seed), constant faults end the day at 9.4 instead of 8.3, and 0.2.0 at 10.4.
Sign flips end at 8.2, and 0.2.0 at 7.4.

## A fleet without history

It has no fast pace, and so no larger updates. After a day, 60 devices gain -0.6, 4.5, 1.9 and -0.3 with seeds 101 to 104
through `simulate`, against 0.5, 3.1, 0.1 and 0.5 with 0.2.0. Seed 101 had -1.2 before these changes.

That skip also hit a pilot whose files were only empty for its first minutes: version 1 came from the first device with
rows, while the others' last check-ins still said that they had none. So the fast pace now waits for most devices' data, during
a tenth of its versions. After that it is deferred, or skipped. Gains through `simulate` with `history_days = 0`, the default
model, frozen fits and seeds 101 / 102 / 103:

| Option | 100 kB, 60 devices, 1 day | The same, 2 days | 10 MB, 30 devices, 1 day |
|---|---|---|---|
| Skip at version 1, as before | -1.3 / 4.9 / 2.4 | 7.8 / 5.8 / 10.2 | -2.2 / 1.5 / -2.3 |
| Wait, then defer until most devices have data | -1.4 / 2.9 / 0.1 | | **-2.2 / 2.2 / -1.8** |
| Wait, then defer for a day | | 6.7 / 4.8 / 9.4 | |
| Wait, then skip | | **6.5 / 5.2 / 10.0** | |

I expected a day of rows to make a late fast pace pay on 100 kB. It lost a point. So only a budget that pays for the full
length defers it. The wait costs a small budget 0.7 points here, where no history ever arrives. It stays, because a fleet whose
history arrives minutes late would otherwise lose the whole fast pace.

## What the first official runs corrected

**Small budgets.** A quarter of 40 kB left two contacts for 23 hours. Faulty devices stayed undetected, and devices that were too
slow for the fast rounds hardly trained. The rest of the day now keeps 25 kB, or 55% of a budget below 45 kB, and on a small
budget the repayment ends with the budget day.

**`wifi` fell to 8.3 after 4 days.** The trials above had the whole history from the start, and the example's history grows. Gain
over days 2.3 to 4 with a history that grows in half days, 100 devices, two seeds:

| | Split 0.65 | 0.75 | 0.85 |
|---|---|---|---|
| Local rate 0.5 | 7.36 | 7.81 | 6.45 |
| 0.3 | 7.24 | 8.06 | 6.60 |
| **0.2** | 7.63 | 8.24 | 6.62 |
| 0.2, with the change times 2.5 before its limit | 6.75 | 8.02 | 6.47 |
| 0.2, with a weight decay of 0.005 | 7.55 | 8.30 | 6.76 |
| And a rate floor of 0.25 | 7.68 | 8.38 | 6.55 |

The fourth row suggests the cause: most changes reach the limit on their norm, so a device with little to learn weighs as much as
any other. The earlier pace, uplink and initialization were within the noise. The rate is now 0.2 up to about 160 devices, and
rises to its earlier value at 500. `abilene` and `cesnet` moved by at most 0.05. The cost: healthy updates are smaller, so with
35% faulty devices the first day ends 1.1 points lower than in the section on faulty devices.

## Budget-days to target with 0.3.0

These figures are of 0.3.0's forecaster, with all fits frozen in the test period. Freezing hardly changes the gain on generated traffic, but raised that on
`wifi` from 5.5% to 8.6%. Fleets of 1,000 and more ran at `7503d72` or `dd9d4d3`, and smaller ones at `9699bc3`. Unless stated, they are from `sparsefed simulate`
with seeds 51, 52 and 53, 162,500 parameters and `target_scale = 1`.

The target is 80% of the *central gain*: that of LightGBM or of our network with 162,500 parameters, whichever is
better on 512 devices' rows. Every tier must reach its own target and keep it until the run's end. Each time is also
the first crossing, interpolated between evaluations that are under a tenth of it apart. *Sessions* is an independently
written generator. The runs have `full_history`; without it, the first row is 0.030 and 0.034 (seeds 51 and 52, `9699bc3`).
A simulated device needs the same time for 24 steps of a small model as for 12 at real size.

| 4,000 devices | Run, days | Days to target | Until then: kB; contacts | Final gain, % of central |
|---|---|---|---|---|
| **Built-in generator, 10 MB** | 1, 0.1, 0.1 | **0.034, 0.037, 0.033** | 42 to 47; 6 to 7 | 98, 96, 96 |
| `stc` | 0.15 | 0.059, 0.053, 0.058 | 176 to 195; 10 to 11 | 89 |
| 0.2.0, without `full_history` | 0.042 | Not reached | | 44 to 46 |
| 1,625,000 parameters | 0.06 | 0.020, 0.027, 0.021 | 124 to 165; 4 to 5 | 96 to 97 |
| Real size, 1,000 devices, seed 51 | 0.06 | 0.041 | 851; 8 | 89 |
| **Built-in generator, 100 kB**; seed 51 at `9699bc3` | 1 | **0.049, 0.039, 0.045** | 39 to 48; 7 to 9 | 93 to 94 |
| `stc`, seeds 51, 53 | 0.15 | 0.070, 0.081 | 62; 10 | 83 to 84 |
| **Sessions, 10 MB** | 1, 0.1, 0.1 | **0.115, 0.068, 0.056** | 70 to 121; 11 to 20 | 95, 88, 90 |
| 1,625,000 parameters | 0.06 | 0.042, 0.041, 0.034 | 217 to 258; 7 to 8 | 88 to 90 |

Without `target_scale`, sessions had only 68% of the central gain after 0.06 days, and 77% after 0.05 with 1,625,000
parameters (a tuning seed, before the last change of the recipe).

### More devices and more bytes

Mean gain in percent after 0.2 days and 1 day, without sockets, training only shell 0, on the same 100 evaluated
devices (`tools.learning.sweep` with `cache=DIR series_count=1000 split=1 TEST_DEVICE_COUNT=100`). No mean curve falls
by over 0.12. With its own harness, 0.2.0 is at least 0.5 lower in the seven cells that it ran, with one to three seeds.

| Devices | 100 kB | 1 MB | 10 MB |
|---|---|---|---|
| 100 | 10.4, 10.9 | 10.9, 11.6 | 10.9, 11.6 |
| 1,000 | 12.3, 12.7 | 12.8, 13.2 | 12.7, 13.1 |
| 4,000 | 12.5, 12.8 | 13.0, 13.3 | 13.0, 13.3 |

In `python -m tools.learning.pilot` (16 real agents, seed 51), all hold a trained model after 8 minutes. The published
model gains 4.5% after 15 minutes and 5.7% after 30, against 2.8% without a version.

## Rules and constants in 0.4.0

At the paces `fast` and `reduced`, every tier sends up to 1% of the *whole* model. The budget and
the limit on flash writes can lower that. Own models, format 1 and a set `uplink_density` always use the share of the
slice.

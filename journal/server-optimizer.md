# A server step that more bytes cannot destabilize

Gains are in percent. Unless stated, they are from a fast copy of `tools.learning.sweep` that trains only
shell 0, with real training, on tuning seed 101 and the inner splits of the real sets. Pairs are the
built-in generator and `sessions2`. Most are one or two runs, which differ by about 0.2. Tuning took
about 1,700 trials, 900 of them in three evolution strategies. [The first day](first-day.md) has the later changes.

## Problem

With 4,000 devices, 10 MB a day learned more slowly than 100 kB. The RMS step gives every weight a step of
about the same size. A ReLU layer's inputs have a large common part, so all weights of a row step the same
way and overshoot. On 100 kB, the move limit let only a few of them move. A linear regression with such
inputs shows it: at an ample budget, its loss rose 14-fold in the first published version.

## The step

| 1,500 devices, 10 MB, 60 s rounds, before tuning | Gain after 0.05 days |
|---|---|
| 0.2.0, with its own pace and local recipe | 7.1 |
| SOAP: a second moment for each element of each kernel's eigenbasis | 11.3 |
| The Kronecker product of the two factors as the second moment, each kernel normalized by itself | 11.4; but 0 to 2.5 after 0.2 days on `wifi` with 100 kB, where the others have 7 |
| **The same, damped by the shell's mean** | Within noise of SOAP in 6 comparisons |

SOAP stores moments by the index of an eigenvector, so its state means something else after another LAPACK
has ordered or rotated nearly equal ones. The chosen step is a continuous function of the stored factors.
Its `second_moment` also stays in the weights' own basis, so a released checkpoint needs no conversion: the
two new arrays start at zero, and the first step from one sample is bounded.

Blocks of 128 were as good as 256 at 1,625,000 parameters (11.95 against 11.90). At real size the step takes
0.43 s instead of 0.06, half of it in `eigh`, and choosing the moves 0.3 s instead of 0.02. A new leader
replays up to 15 steps, so it can need 6 s longer until its first version.

## Each change alone

Each row removes or adds one thing. The base changed as tuning went on, so only the differences compare.

| Change | Difference after 0.05 days | Kept |
|---|---|---|
| Rounds of 60 s instead of 180 s; instead of 90 s | +3.2; +0.6 | Yes |
| Rounds of 40 s | -0.1, and -0.3 after 0.1 days | No |
| Decay of `master - published` | +0.75 | Yes |
| Moves chosen in the curvature's metric | +0.3 | Yes |
| A sixth of the input noise | +0.6, +0.6; but -0.4 to -0.7 after a day on one of two splits of `wifi` | By fleet size |
| Local rate times 2.9 | +0.5 | Yes |
| And times 1.8 again | +0.25, +0.15; but 100 devices lost up to 4 points of recall at twice the rate | By fleet size |
| Heads' change times 5 | +0.3 | Times 3 |
| Hidden kernels' change times 3 | +0.1, +0.1, and +0.4, +0.15 after 0.1 days | Yes |
| Damping partly by the block's own mean | 0 at 162,500 parameters, +0.3 at 1,625,000 | Yes |
| Limit on the norm of a device's change | -0.1, +0.1 | Yes, for [quarantine](quarantine.md) |
| First layer's lattice step times 0.6 | +0.1, +0.1; but -1.0, -0.3 on 100 kB | No |
| Heads preconditioned as one block (`head_block`) | -0.6, -0.3 | No |
| Metric power 0.5 instead of 0.22 (`strong_metric`) | -1.7, -1.3 | No |
| Each device whitens its first layer's gradient | -0.5 to -1.0 | No |
| Exact downlink | -0.15, and +0.3 after 0.1 days | A limit |
| 24 local steps in the same time | +0.6 | No: the simulator would not charge for them |
| Uplink of 3%; exact uplink | +0.8; +1.3 | No: 1% is required |

The uplink is now the limit. With 162,500 parameters on 10 MB, `uplink_density = 0.03` is affordable.
`experiments/server_optimizers.py` runs the variants named in parentheses, and an approximation of
the normalization by kernel.

## Wrong guesses and failures

- **Dips of 1 to 2 points looked like the heads' fault**, because they have no preconditioner. Giving them one
  made things worse. Lowering the rate from 1.0 to 0.6 removed most dips.
- **Choosing moves in 8 passes instead of one by one was unstable.** All moves of a pass corrected the same
  error, and the next pass overshot the other way. Fleet runs hid it at the weak metric that tuning chose.
  The regression above showed it: the published loss was 10 times the master's. A pass now keeps only
  the share of its moves that a line search allows. Fleet gains did not change.
- **A better metric was worse.** The factors have few samples, so they call unexplored directions free. The
  lattice wanders there, and the decay of the gap makes that permanent. This explanation is untested.
- **The planner's norm bound did not reach the assignments** in the first version. Only a replay of
  recorded updates showed it, because the gain hardly depends on the bound.

## The pace

A version with hundreds of updates has little noise, so the number of versions decides. A median device takes
only 4 of its 12 steps in 60 s, and that still wins.

On 100 kB there was no fast pace, and a pilot of 16 devices waited 48 minutes for version 2. The fast pace now
borrows 45% of its day. Borrowing only contacts failed completely: with 30 moves a version, no head ever
moved, or too few, and the gain stayed at that of no model (3.1). With the downlink borrowed too it was 10.4.
Shorter rounds during the repayment gained nothing on 100 devices (8.05 against 8.23 on `wifi`).

When the pace changed, every device skipped the slots in the next half period, and 5 of the following 10 rounds
aborted. A device that is on time now takes its first slot of a new schedule.

The fast pace was first measured in versions alone, as in 0.2.0. A fleet without history then spent 43 of
its 100 kB on 4 updates, and gained -2.1 after a day, where 0.2.0 had 1.6. Ending it by the clock too, and
delaying devices that are excluded twice in a row, gave -0.9. Skipping it for such a fleet gave 0.9. Without a
version, these devices have -2.4, and had -1.9 with 0.2.0. Each is one run of `sparsefed simulate`.

## Small fleets in long runs

The first constants were tuned for at most a day. Means of days 3 to 4, on 100 devices with 100 kB; each row
includes those above it:

| | `wifi`, two splits | Built-in |
|---|---|---|
| 0.2.0 | 8.5, 9.0 | 11.7 |
| First constants, with a rate floor of 0.1 | 8.4, 8.6 | 11.4 |
| A quarter of the weight decay (8 times as much: 7.6, 7.6) | 8.4, 8.6 | 11.5 |
| The gap's decay falls with the square of the rate | 8.2, 8.6 | 12.0 |
| **Half the local rate, and the released share for the surge kernel** | 8.4, 9.2 | 11.8 |

Late in a run, the gap's decay had kept small but consistent steps inside the dead zone. The last two rows also
restored 1 to 1.5 points of onset recall. They cost 1,000 devices 0 to 0.5 points in their first 0.2 days.

## Pilots overfit

With 20 `wifi` devices, 1,625,000 parameters and 10 MB, `simulate` fell from 6.0 after an hour to 4.2 and 5.5 after
a day, against 4.6 without a version. Gain late in the first day, over five sets of 20 devices at 162,500 parameters:

| | `wifi`, inner split | Built-in |
|---|---|---|
| 0.2.0 | 6.7 | 8.0 |
| The constants of 100 devices | 6.8 | 9.9 |
| The server rate halves at version 13 | 6.5 | 8.6 |
| **4 times the weight decay** | 7.0 | 9.7 |
| **Twice the input noise** | 7.3 | 9.3 |

Both now phase in between 100 and 31 devices. The two runs above then ended at 5.6 and 6.5. They had shown the
problem and helped to choose the weight decay, so they are no independent test.

## What did not close the gap on `sessions2`

With 4,000 devices, its worst tier stays 0.1 to 0.2 points below the target at 0.1 days. Against 5.12 after 0.08
days with 2,400 devices, a slower decay of the rate gave 5.06, a higher rate for the kernels 5.15, a finer first
lattice 5.16, a smaller dead zone 4.99, and 5 times the hidden change 5.21. Only an uplink of 2% helped (5.39).

## Other models

At the forecaster's rate, `examples/pytorch` ended a day 0.5 to 1.1 points below 0.2.0 in three seeds. The pace and
the weight decay made no difference. A rate of 1.5 ended 0 to 0.8 points above it, so own models get that rate. It is
too high for a coarse lattice: the regression above then keeps up to 25% of its first loss, instead of 1%.

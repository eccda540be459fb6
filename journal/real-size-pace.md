# Spending a real-size budget

Release 0.3.0 replaced the lower rates and the fast pace below: see [the server optimizer](server-optimizer.md).

Gains are in percent, from `tools.learning.sweep` on the tuning split of `wifi` with seed 101, unless
stated. Single runs differ by about 0.2.

## Problem

With 10 MB a day, the planner stopped at 32 contacts and used under half of the budget. Flash writes do
not allow many more contacts a day, but they allow the same contacts earlier. And the wide model
overfitted: the move limits of 100 kB had been its regularization, without anyone choosing that.

A trial of half a day at 16,250,000 parameters takes 400 CPU seconds with shell 0 alone, so most trials
had 1,625,000 parameters, 1 MB a day and only shell 0. A PyTorch port of the sweep matched it on the CPU,
but was removed because it never ran on a GPU.

## Each change alone

| 1,625,000 parameters | 1.1 h | 1.9 h | 5.9 h | 12 h | 12 h, without the guard |
|---|---|---|---|---|---|
| 162,500 parameters on 100 kB | 5.3 | 6.2 | 7.3 | 7.2 | 6.6 |
| Server rate 0.45, no fast pace | 6.0 | 6.3 | 7.3 | 8.1 | 7.6 |
| Server rate 0.45, fast pace (all rows below have it) | 7.1 | 7.9 | 8.3 | 8.3 | 7.1 |
| The same, weight decay 0.03 | 7.1 | 7.8 | 8.0 | 7.9 | 7.3 |
| The same, damping 5 | 6.9 | 7.4 | 8.1 | 7.9 | 6.8 |
| The same, local rate 0.15 | 7.4 | 7.6 | 8.4 | 8.7 | 8.0 |
| Default rates | 7.2 | 8.2 | 8.3 | 7.8 | 5.9 |
| Server rate 0.2 | 6.9 | 7.4 | 7.9 | 8.1 | 7.9 |
| Lattice step of about a third: input, hidden, head | 7.3, 7.5, 7.0 | 8.0, 8.1, 7.8 | 8.3 each | 8.3, 8.3, 8.2 | 7.1, 7.0, 7.4 |
| Local rate 0.15, server rate halved at version 25 | 7.2 | 8.0 | 8.6 | 8.8 | 8.3 |
| The same, twice the context noise | 7.0 | 7.8 | 8.4 | 8.7 | 8.7 |

| 16,250,000 parameters, fast pace | 1.1 h | 1.9 h | 5.9 h | 12 h | Without the guard |
|---|---|---|---|---|---|
| Server rate 0.4 | 7.1 | 7.5 | 8.2 | 8.2 | 6.7 |
| **Local rate 0.12, halved at version 25** | 7.3 | 7.9 | 8.6 | 8.8 | 8.3 |
| Local rate 0.04 | 7.2 | 7.5 | 8.4 | 8.7 | 8.5 |
| Halved at version 10 | 7.4 | 7.8 | 8.2 | 8.4 | 8.3 |
| 6 steps and a hidden lattice step of 0.15 | 7.4 | 7.9 | 8.4 | 8.7 | 8.8 |

Weight decay, the obvious cure, lowered the gain. The lower rates cost 24 generated devices 0.7 points
after a day (12.9 against 13.6; 11.2 on 100 kB). The rule returns to the default rates at 800 devices,
which is an assumption: no real set has more than 111. The fleet still spends under a third of 10 MB.

## Outer shells in a quarter of the rounds

The ledger charges 195 kB for a full-width upload, so the 512 MB tier could afford a rate of only 44
contacts a day in the fast pace. Its outer shells get 143 of a version's 5,812 moves. Training them in a
quarter of the rounds lets it keep the rate of 160, and a narrow contact takes 0.24 CPU seconds instead of
1.4. Whole rounds are narrow, so that the merge and the simulator skip the outer shells too. The effect
on the gain was not measured by itself.

## Which signal slows the fleet

Means of 60 generated devices' reports, with a frozen model:

| Percent of | Weekdays | Weekend | 2 to 3 days after new patterns | Deviation between devices |
|---|---|---|---|---|
| The regression's error | 93 to 96 | 89 to 94 | 94 to 96 | 10 |
| Persistence's error | 77 to 82 | 79 to 86 | 89 to 93 | 20 |

The ratio to the regression hides a change, because the regression gets worse too. The ratio to
persistence shows it, and every trainer reports it. Neither can show a gain of half a point in a fleet of
100, which is why a budget-limited fleet waits 5 days.

Through `simulate`, with 60 devices, 30,000 parameters, 10 MB, a cohort of 30 and new patterns on day 3,
the pace was slow at version 155, normal at 199 and slow at 261. All test rows follow the change.

| Day | 2 | 3 | 4 | 5 | 6 | 7 | Bytes a day |
|---|---|---|---|---|---|---|---|
| Automatic | 4.2 | 5.0 | 7.0 | 8.2 | 9.7 | 10.8 | 51,202 |
| Never slow | 4.2 | 4.6 | 7.4 | 9.2 | 9.9 | 11.2 | 82,081 |

## The simulator's critical path

24 devices make about 157 rounds a day, one after the other, each with 6 devices. More processes
therefore help only up to the slowest device of a round. CPU seconds of one contact, on a busy machine:

| | Products, which threads share | Weights from the lattice | Rounding, residual and top-k | Local fit |
|---|---|---|---|---|
| Shell 0 | 0.12 | 0.01 | 0.03, and 0.004 for each entry of the log | 0.02 |
| Full width | 1.08 | 0.09 | 0.14 with a short log | 0.02 |

Keeping freed memory in the heap took a local fit from 13.6 to 10.0 ms, and an evaluation's forecasts at
162,500 parameters from 50 to 39 ms. The rest of the default size's profile is flat: evaluation takes
about half of a shard's time, and batches of 256 rows instead of 32 saved 4 to 13% at full width.
Untried: evaluating while the next round runs, and threads for the optimizer and the weights.

## Rules and constants in 0.4.0

Small fleets, one run each, with the pooled target:

| | 162,500 parameters on 100 kB | 65 MB on 10 MB |
|---|---|---|
| 100 real access points: first day at the target | 0.013; kept from 0.048 | 0.016; below it again at 0.08, the run's end |
| 24 generated devices on bad links: kept from day | 1.92 | 0.25 |
| Their gain by tier, % | 10.2 / 9.1 / 5.8 after 2 days | 10.8 / 9.5 / 5.7 after 1 |

| Pace | When | Contacts per device |
|---|---|---|
| `fast` | For 1.2 to 2.4 hours from a model's first version, by budget. It waits until most devices have data. A budget that shortens it waits for a tenth of its versions, and then skips it | At a rate of up to 240 a day, in rounds a third as long, for at most 75% of a day's bytes (down to 45% below 100 kB) |
| `reduced` | The rest of those 24 hours; on a small budget, only until UTC midnight | What is left of the budget, and of 43 contacts |
| `normal` | Afterwards, and after a change | Up to 32 a day |
| `slow` | Once the reported error has been level for a day | A quarter of the normal turns and bytes, but at least 4 contacts a day |

Every 6 hours, the leader averages the errors that devices report, in percent of persistence's. The
error is level unless its smoothed mean falls by more than 1 point and one standard error. The slow pace
ends when the mean moves by more than 5 points and two standard errors, or when half as many devices
again report.

- The pace stays normal with fewer than 5 reports, and for at least 5 days if the budget is under 32 contacts a day.
- A report samples the last 800 rows, so the fleet reacts to a change only after a day or two.
- From 1,000,000 parameters, devices train their outer shells in a quarter of the rounds, unless the pace is constant.
  They always forecast at their full width.

# The training recipe and the planner

Errors are the worst tier's test RMSE divided by that of per-device ridge, for the models that
devices hold, from the offline harness on tuning seed 101, unless stated. The target is about 0.89
and the central model 0.788. Single runs differ by about 0.005.

## Problem

At 162,500 parameters a device has 100,000 bytes a day and a contact costs 2,400 before any payload.
One contact therefore costs as much as 2,500 lattice moves, and a device holds a model that is half
a period old. Time to target depends on three things that compete for the same bytes: moves,
contacts and the uplink.

## Each change alone

1,000 devices, the final recipe with one thing changed.

| Variant | 2 h | 4 h | 6 h |
|---|---|---|---|
| **Default** | 0.910 | 0.842 | 0.821 |
| Persistence instead of the local regression | 0.932 | 0.866 | 0.845 |
| Uniform sampling of rows | 0.912 | 0.852 | 0.833 |
| No extra moves in the first hours | 0.912 | 0.862 | 0.839 |
| Equal downlink bytes for the three shells | 0.900 | 0.858 | 0.850 |
| Cohort of 1/8 (48 versions instead of 120) | 0.932 | 0.863 | 0.836 |
| Uplink 0.3% | 0.891 | 0.847 | 0.831 |
| Uplink 3% | 0.966 | 0.862 | 0.820 |
| One magnitude per update, not per tensor | 0.905 | 0.832 | 0.820 |
| 2 local steps | 0.920 | 0.864 | 0.843 |
| 24 local steps (2.5 times the CPU) | 0.896 | 0.830 | 0.812 |
| `narrowest` | 0.887 | 0.848 | 0.839 |
| `stc`, tuned | 0.929 | 0.869 | 0.857 |
| `stc`'s chain and pace with our optimizer and a 1% uplink | 0.996 | 0.891 | 0.871 |

- The first two hours are decided by staleness: a device without a trained version counts as
  persistence (1.16). Anything that makes a 512 MB contact cheaper helps there, including a sparser
  uplink. We kept the required 1%.
- Wide tiers help through their uplink, not their width. Their 1% is ten times as many values, and
  most land in shell 0. That is why `narrowest` is behind after 6 hours.
- One magnitude per tensor looked 0.006 better on an early recipe and is no better on the final one.
- 8 local steps is a compromise with the CPU of access points and of the simulator.

## Wrong guesses and failures

- **Extra early moves did nothing at first** (0.866 against 0.867 after 3 hours, 3,000 devices), and
  were taken out. At a local rate of 0.15 the gradient was the limit. At 0.4 and above, every variant
  without them stalled between 0.858 and 0.872 (with a smaller downlink share), and with them the
  error was 0.842. The two only work together. They cost 5 hours of deltas, about 5% of the first
  day's budget, which the reserve pays. It is the only uneven spending in the plan.
- **An evolution strategy over 16 constants** of the default drifted with the noise and was stopped
  after two generations. Single changes found more.
- **Lattice steps.** Steps 1.5 times as large gained 0.014 after 4 hours with 3,000 devices. A head
  step of 1, about three times the final one, lost 0.013, and 0.052 after 2 hours. Halving the step
  later was not built: the error is within 3% of the central model's without it.
- **Shorter rounds** of 100 to 120 s moved the error by -0.011 to +0.026 in different runs, because
  devices that need 120 s cut their steps. Rounds stay at 180 s.
- **Planning with the upload's bound** wasted contacts. Selected indices cluster in the first layer,
  so a full-width update takes 1,100 bytes against a bound of 2,329. Planning with 60% of the bound
  took the 512 MB tier from 13 to 16 contacts a day, and on the real cluster its error after 2 hours
  from 0.919 to 0.898. The cost: devices on lossy links run short late in the day, and hold a narrower
  width until midnight.
- **Integer move limits** rounded to zero for the outer shells of small models. They are now
  fractions, spread over versions.

## Small fleets

Ten campus devices overfit their own rows. After 15 days, against 0.980 for the regression alone:

| Weight decay | 0 | 0.008 | 0.03 |
|---|---|---|---|
| 10 devices, day 15 | 1.016 | 0.988 | 0.953 |
| 300 built-in devices, day 2 | 0.803 | 0.807 | not run |

So the planner sets it to 0.3 divided by the number of devices. A minimum cohort of 8 was faster
than 16 with 100 devices and 30,000 parameters (0.926 against 0.963 after 12 hours), and 4 was no
better by the end.

## Large cohorts

All tuning had used cohorts below 200. The first real run with 5,000 updates a round oscillated, up to
1.05 after 4 hours, and ended at 0.912 after 12. Without noise in the mean, the RMS step is a full step
for every weight at once, and with few rounds a day the move limit no longer holds it back.

| Server rate, cohort 1,040 | 0.15 | 0.25 | 0.35 | 0.6 |
|---|---|---|---|---|
| Worst error from hour 4 on | 0.917 | 0.920 | 0.957 | 1.305 |
| After 10 hours | 0.910 | 0.885 | 0.889 | 0.918 |

Above 200 updates the rate now falls in proportion, to 35%. The same real run then stayed below 0.95
from hour 3 on and ended at 0.891. A shorter run on other test rows still had one jump of 0.04, probably
because the heads cross the dead zone together. A limit on the heads' moves per version is untried.

## On the real cluster

With 4,000 devices, seeds 1 to 5 reached the target after 2, 2, 3, 2 and 2 hours, and `stc` after 5, 6,
5, 3 and 4. The local rate, the early moves and the expected upload size were chosen in the harness, but
seeds 1 and 2 had been run twice and once with earlier recipes, and those runs showed that the 512 MB
tier's staleness was the limit.

## Norm bound

Honest updates have norms of 0.1 to 0.4. Faulty devices send random signs at the bound. After one day
with 300 devices:

| Bound | No faulty devices | 5% faulty |
|---|---|---|
| 0.2 | 0.811 | 0.814 |
| 0.6 | 0.811 | 0.818 |

Random signs spread over all indices, and the RMS step divides them out, so the bound is not critical.
It is 0.5, above the honest norms of the final local rate. This says nothing about devices that
collude on one direction.

## Tuning effort

The default had about 250 trials, robustness checks included. `stc` had 247: 192 in an evolution
strategy over its rates, decay, round length, uplink density and three downlink shares, and 55 in
grids. It chose an uplink of 0.32% and rounds of 400 s, and it gets the extra early moves too. Two
things favor the default: the network's constant factors were tuned with it, and `stc` was tuned on
the built-in generator with at most 2,500 devices. The second also favors `stc`, whose server rate is
close to divergence (7 instead of 4.2 passed through 1.3) and did not have to suit other data.

## Rules and constants in 0.4.0

1. **Train.** A selected device takes `step_count` SGD steps of 32 rows, or as many as fit the deadline. It takes one
   step each for the surge network and the quantile branch.
2. **Upload.** It adds the change to its residual, and sends the largest 1% of its slice as signs and one magnitude per
   tensor, clipped to `norm_bound`.
3. **Step.** The coordinator averages each shell's updates, and scales the mean by its running root mean square. Shell 0
   has momentum and is scaled in each kernel's eigenbasis, so that correlated weights do not overshoot together. The
   step shrinks if the sum is larger than healthy devices of the forecaster can make it.
4. **Publish.** A limited number of published weights move one lattice step toward the master weights.

The planner:

| Quantity | Rule |
|---|---|
| Reserve | At least 7%, for retries, catch-up and the first hours' larger deltas |
| Downlink | A fixed share of the budget per shell, which sets its move limit |
| Contacts a day | What the rest pays for, at 2,400 bytes + 1.07 x the upload each (up to 1.53 x with the smaller segments of a budget below 76,800 bytes). At most 32 at the normal pace, unless `round_seconds` is set |
| Round length | 180 s, or longer until the cohort has 8 devices, a quarter of the fleet, or `cohort_size` |
| Cohort | The contacts that fall into one round. At most 2,000: a larger fleet also has contacts that only download |
| Quorum | 40% of the cohort, unless `quorum` is set. A set quorum enlarges the cohort |

A small fleet has few rows, and overfits them. The planner therefore chooses these by the number of devices,
unless you set them.

| Devices | 20 | 100 | 1,000 | 4,000 |
|---|---|---|---|---|
| The forecaster's `learning_rate` | 0.2 | 0.2 | 1.3 | 1.8 |
| Its `step_count`, up to 2,000,000 parameters | 12 | 12 | 24 | 24 |
| `weight_decay` | 0.03 | 0.0015 | 0.00015 | 0.00004 |
| Factor on the input noise, which has no setting | 2 | 1 | 0.25 | 0.15 |

The recipe, with the defaults that the planner adapts:

| Key | Default | Meaning |
|---|---|---|
| `step_count` | 12 | Local SGD steps. 24 for forecaster formats 3 and 4 with at least 500 devices and at most 2,000,000 parameters |
| `learning_rate` | 0.35 | Local learning rate. From format 2 on, the forecaster's default is 0.2 to 1.8, by fleet size, and it multiplies the value by 0.035 |
| `compression` | 1 | Magnitudes of an update: 0 one in all, 1 one per tensor, 2 exact |
| `uplink_density` | 0.01 | Share of the slice in an update. Unless you set it, the forecaster's first day has larger updates, and an own model's have up to 2,000 values, a quarter of the slice, or one for each 1,000 daily bytes, whichever is least |
| `upload_size_share` | 0.6 | Expected size of an update, as a share of its bound. Use 1 for a model whose largest changes are spread evenly |
| `norm_bound` | 0.2; 0.6 for the forecaster from format 2 on | Largest Euclidean norm of an update. It limits what a faulty device can do |
| `server_optimizer` | `kronecker` | `kronecker`; `rms`, which scales each weight by itself; or `sgd` |
| `server_rate` | 0.6; 1.5 for your own model, 3 from `create_manifest` | In lattice steps per version, except with `sgd`. Lower it if your weights need to move only a few steps |
| `rate_decay_versions`, `rate_floor` | 65, 0.1 | The rate has halved at this version, and never falls below this share |
| `full_rate_update_count` | 12 | With fewer updates, the rate falls with the square root of their number |
| `second_moment_decay`, `damping` | 0.93, 1.3 | Decay of the mean square (`kronecker` uses at least 0.01), and the multiple of the shell's mean root added to each |
| `weight_decay` | By fleet size, at most 0.06, or 0.003 for your own model | Pull toward version 0 per full-rate version. It keeps a small fleet from overfitting |
| `downlink` | `lattice` | `lattice`, `ternary` or `exact`. `ternary` needs a fine lattice, as its preset has. `exact` publishes whole steps of any lattice |
| `downlink_shares` | 0.21, 0.008, 0.004; 0.1, 0.06, 0.06 from `create_manifest` | Share of the budget for each shell's deltas |
| `initial_move_boost` | 5 | Extra moves in the first hours, as a multiple of the limit |
| `dead_zone` | 0.75 | Distance from the master weight, in steps, at which an index moves |
| `maximum_shell_count` | 3 | Shells that any device holds |
| `shortest_round_seconds`, `minimum_cohort_size` | 180, 8 | The limits of the planner |
| `maximum_daily_contacts` | Automatic | A number makes the pace constant, and every round trains every shell |

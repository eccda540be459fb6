# Rollouts and the gate

Every version went to every device. With 70% faulty devices, the gain fell from 9.2% to 6.4% without an alert, because nothing compared
a version with an earlier one. [The manual](../docs/rollouts.md) has the rules, and [Performance](../docs/performance.md#rollouts) the results.

## Bytes

A device needs up to three lattices: the head, the serving version and a candidate.

| Option | Cost |
|---|---|
| Download the difference from the serving version to each candidate | About half a budget-day each, by the catch-up's curve. Not built |
| **Offer the head, and route every download through it.** The device copies each shell as it passes | One split download per candidate, and some 30 bytes a contact |
| A backward difference from the head | Only for pins and an operator's earlier version, and only to devices that score or use it |

All devices therefore hold the gate's candidate, and a sample can score it without using it. The gate needs no canary step, and a promotion no download.
The assignment has no number on the wire: each reply has the whole desired state, and the device numbers its own changes.

The split is not cheap for a device that calls once a day. By the planner's estimate at real size, a day's versions cost 1.7 times as much through the serving
version and the candidate, and a site's smallest budget allows 1.5. Such a device never reached the head again. If its route does not fit, it now keeps only the serving version.
A first download of several days omits that too, because the serving version would leave the retention window before its end.

## State

- The record's digest is in the head. Gateways read no additional key, and one comparison orders a decision with publications and rollbacks.
  A rollback changes the record in its own transaction, so no gateway can combine the new head with the old assignment.
- A tag writes its blob at once. Extending the retention window instead would have kept every version's moves since the tag.
- The sample is one device of each block of numbers. A look reads at most 4,096 records, and the summary row did not change.
- A step's time advances only with looks. Otherwise a restore or an outage would be a timeout, which opens the gate.
  Two outages still opened it, and so served an aborted head: 2 days without a running rollout, after which the fleet looked empty, and 12 hours in which only the devices were cut off.
  One device that still had a connection defeated the fix of the second, so it now takes five.

## The statistic: a wrong first version

The first version averaged the devices' log ratios, and passed every test on generated reports. With 1,000 agents it **promoted weights from
shuffled targets**, as 10.5% better (5.3 to 15.6), between 02:40 and 06:40. The same weights on 90 devices, in percent more error than the trained ones:

| From hour | 0 | 2 | 4 | 6 | 8 | 12 | 16 | 20 | 22 | The day |
|---|---|---|---|---|---|---|---|---|---|---|
| Share of the day's squared error | 1.4 | 0.7 | 1.4 | 3.6 | 13.6 | 15.1 | 16.1 | 4.1 | 1.5 | 100 |
| Mean of the log ratios | 1.7 | 12.8 | -3.5 | -5.7 | 1.7 | 7.5 | 4.0 | -1.3 | -2.5 | 8.5 |
| Pooled | 8.9 | 48.4 | 7.3 | 5.7 | 10.1 | 12.5 | 6.4 | 11.4 | 5.8 | 9.8 |

An idle device's ratio is arbitrary. Reports now have the errors' size as a power of two, relative to the device's usual persistence error. It
weights the ratio, scales an excess down in quiet hours, and keeps such hours from passing a candidate. The same candidate was then aborted after 2.3 hours.

Other changes after that run:

- A candidate at +4.9% (1.9 to 7.9) was undecided, and would have passed at the timeout. A probable harm now aborts there.
- Twenty uneven sites amounted to about 8 equal ones. A site now weighs as the root of its size.
- Spending the error rate on every look wasted power, because cumulative looks are nearly the same test. It is spent on stages of doubling length.
  That is no longer a proof, so the false aborts are measured.

## The cap on weights

A report's row count and error size were capped at the 98th percentile, so over 2% of liars set the cap. The liars below report 0% error and the largest weight.
The scorer's rows are 20 seeds of `tools.rollout_check.equal`'s reports (200 devices, 6 hours), replayed through each variant. They also chose the variant.

| Cap | 98th percentile | 95th | **90th** |
|---|---|---|---|
| Generated, 600 devices, 8% harm: most liars tried with an abort in 10 of 10 fleets; fewest with none | 12; 18 | 30; 42 | 42; 54 |
| Generated, equal, uneven weights: aborts in 1,200 fleets | 7 | | 10 |
| Scorer, equal; with a holiday: aborts | 0; 0 | 0; 0 | 0; 0 |
| Scorer, shuffled targets: aborts; passes; mean excess, % | 14; 0; 5.1 | 15; 0; 5.0 | 14; 0; 4.8 |
| The same with 4 liars: aborts; mean excess | 3; -8.5 | 3; -1.8 | 2; 1.5 |
| With 9 liars | 2; -50 | 2; -7.6 | 1; 0.1 |

In the lower variants, a size up to the usual one keeps the 98th percentile's cap, because a twentieth of the devices can have nearly all of a night's error.

## A whole day, and clipped reports

Two wrong answers remained. After the abort above, the gate promoted a head that had partly recovered: -1.0% from 05:00 to 08:20, but +1.8% over a day. And four
liars of 200 decided every rollout, because a few hours' ratios spread so widely that no clipping could separate a lie from a burst.

| Option for the other hours | Outcome |
|---|---|
| Observe for 16 hours after an abort | Built, and removed: it covers only that one cause |
| Observe every candidate for a day | Not built: it triples the lag |
| Keep comparing a promoted version with its predecessor | Not built: a third copy on each device, and a harm serves until its hours come |
| **Also score the previous day**, on at most 96 evenly spaced rows | Chosen. Training has seen those rows, so the new rows keep a veto |

Between two late versions, 80% of the devices' ratios lie within -1.7 to 2.6% over a day, and within -10 to 16% in two hours of the night. That made clipping cheap.
The table replays the scorer's errors of 200 devices with hourly contacts, for 3 fleets and 7 start times from midnight to 10:00. Liars report first, with the largest weight.
These rows also chose the constants. "Equal" exchanges two late versions at random sites.

| Candidate, of 21 runs | Before: aborts; mean hours | With the day and clipping |
|---|---|---|
| Equal | 0; 4.8 | 0; 2.0 |
| Equal, with 4 liars; with 10 | 21; 21 aborts | 0; 20 aborts |
| 5% worse | 21; 4.6 | 21; 1.3 |
| The same with 4 liars; with 16 | 15; 2 aborts | 21; 15 aborts |
| 3% worse, with 4 liars | 6; 11.0 | 21; 2.8 |
| 1.5% worse; with 4 liars | 17; 1 aborts | 20; 15 aborts |
| 7% worse in one tier; with 4 liars | 19; 9 aborts | 21; 20 aborts |
| Worse at three sites; with 4 liars | 20; 11 aborts | 21; 20 aborts |
| Shuffled weights' errors only after 17:00 | 0; 4.8 | 14; 9.5 |

The two changes were not measured apart. Wrong steps:

- Winsorizing each end at its own quantile aborted 18 of 40 equal candidates at 300 sites. The test for sites counts the two tails, and a clipped tail can fall
  just inside its threshold. With one symmetric limit, 0 of 100 were aborted.
- On the new rows, that test let 4 liars abort 18 of 57 runs: at night one report outweighs its idle site. It now runs on the day only.
- Liars need no rows, so they were the first reports of a look. An abort now waits for a quarter of the devices.

A share of liars above the clipped 3% is indistinguishable from a harmed group of that size, so any limit trades one error for the other.

## The gate's cost

The aim was at most 0.2 points of final gain. Pairs of runs with and without the gate differed by 0.48, 0.33 and -0.29, so their noise was as large as the aim.
Training does not depend on the gate, except for its bytes. `tools.rollout_check.cost` therefore evaluates each device's serving version and its head in one run.

| The demo, seed 1 | Cost at hour 24 | Mean from hour 6 | Hours for a decision | Applied updates |
|---|---|---|---|---|
| Without the gate | | | | 2,434 |
| New rows only | 0.44 | 0.28 | 8.6, 9.0 | 2,397 |
| With the previous day | 0.35 | 0.26 | 7.1, 7.7 | 2,399 |
| Also a report in the delivering contact, and a candidate every period instead of 1.5 | 0.18 | 0.17 | 2.6, 3.0 | 2,366 |

So the cost was real. A version needed three contacts, 5.5 hours apart: a device received it, reported its score, and learned the decision. An extra contact
for the report would cost 4 kB, but an extra check-in on the open connection costs at most 600 bytes. Its new rows are those since the device's last contact.
The device has not trained on them, though others at its site have trained on the same hours. The gateway stores only the comparison: as an ordinary check-in,
it would have replaced the contact's reason, by which the leader counts participants. The 3% fewer updates are a cost that the tool does not see.

| Seeds that were not tuned on | 2 | 3 | 4 |
|---|---|---|---|
| Final gain: served; with the heads | 10.73; 10.86 | 10.25; 10.32 | 8.59; 8.88 |
| Cost of the lag | 0.13 | 0.07 | **0.29** |
| A separate run without the gate; its lead | 10.85; 0.12 | 10.47; **0.22** | Not run |
| Wire bytes a day: with the gate; without | 29,618; 29,547 | 29,039; 29,011 | 29,692 |

So the aim holds on average, but not in every seed. In all four, the day's third candidate was not decided by hour 24, probably because many devices had spent their budgets.
Seed 2's audit found that the reply to the extra check-in had neither a catch-up nor a reason (P4). It now has a reason.

| Rejected option | Why |
|---|---|
| Start the gate after the first day | That day would have no protection |
| Decide on quiet hours alone | They promoted the shuffled weights above |
| A candidate every period in all fleets | By the planner's estimate for a million devices at real size, a split adds 40% to a download, and downloads are most of the bytes |

## What remains

- A promoted version is not compared again, so a harm on other days of the week goes unnoticed.
- At 1.5 periods, the estimate above still adds over a quarter to the downloads of the largest fleets. It assumes that every version uses its move limit, and was not measured.
- False alarms differ between consecutive heads by more than their margin. One head with 1.5% less error was aborted for 0.9 more of them in 100 rows.
- With two devices a site, a harm of 8% at a fifth of 300 sites was found in 8 of 10 generated fleets, by the first statistic.
- With 70% of the devices sending constant updates for half a day, no candidate was over 0.5% worse, and all three were promoted. That fault tests nothing.

## Runs before the gate judged a whole day

`python -m tools.rollout_check CASE DIRECTORY` at `bed30694`: 1,000 agents at 20 sites with 24 contacts a day, 65,000 parameters, one run each. The
candidates are injected weights, and only 3% of the contacts train. No run had an audit violation.

| Candidate | Decision, hours after the start | Devices |
|---|---|---|
| From shuffled targets, with the default steps | Aborted after 2.3 | 17 used it, the last until hour 4.0 |
| Noise in the widest shell: with steps; from the gate | Aborted after 1.3; 1.3 | 8, until hour 2.2; none |
| The gate's head after the first abort, 1.8% worse over a day | **Promoted** after 3.3, before the rule of 16 hours | All |
| Three heads, while 70% of the devices flip signs for half a day (`3115b2eb`) | Aborted after 1.0 to 1.3 | None |
| 1.5% better, from 02:40 | Promoted after 8.0 | 95% after 9.5 hours |

In `tools.rollout_check.live`, with 12 agent processes on three nodes, a harmful candidate was aborted, and an equal one promoted across the leader's death.
`tools.rollout_check.equal` (200 devices, the agents' scorer without sockets) had, with the weight cap of `7d3dfecf`, no abort in 20 seeds of an equal candidate, nor in 20 with a holiday.

**The gate delays gains while the model still learns.** `sparsefed simulate scenarios/demo.toml` at `71387373`, with and without `--set rollouts.gate=off`,
one pair of runs a row, without audit violations. The gate aborted no candidate. Gain is in percent:

| Run | Gain after hours | With the gate | Without | Wire bytes a day with; without |
|---|---|---|---|---|
| The demo: 400 devices, 40 kB | 6, 12, 18, 24 | 10.45, 10.67, 10.72, **10.84** | 10.66, 10.89, 11.24, **11.32** | 29,033; 28,965 |
| For 3 days, seed 2 | 24, 48, 54, 72 | 11.83, 12.33, 12.64, **13.04** | 11.54, 12.56, 13.18, **13.37** | 27,247; 26,908 |
| 230 devices, 10 MB, 1,625,000 parameters, seed 3 | 6, 12, 18, 24 | 12.98, 13.03, 13.27, **13.71** | 13.11, 13.18, 13.41, **13.66** | 643,547; 640,506 |

The head serves during the fast pace, so the gate cannot delay a target that is reached in it. It can delay a later one.

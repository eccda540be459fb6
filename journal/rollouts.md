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

## The gate's cost

The aim was at most 0.2 points of final gain. The demo [loses 0.48 after one day, and 0.33 after three](../docs/performance.md#rollouts) with another seed, in which the gate was
0.29 ahead after one day. So one pair is uncertain by about the aim itself. Bytes rise by at most 1.3%.
On 10 MB, with 1,625,000 parameters, five decisions took 2.4 to 4.0 hours. The gate was at most 0.15 behind, and ended 0.05 ahead.

A version needs three contacts: a device receives it, reports its score, and learns the decision. The third already delivers the next candidate. After the fast pace,
the demo's 40 kB pay for 2.1 more updates a device that day. Its first candidate took from hour 5.4 to 13.0, and the second was undecided at hour 24, when
version 39 of 62 served. Over three days, eight decisions took 3.9 to 12.1 hours. The rules for the lag did not change:

| Option | Why not |
|---|---|
| Start the gate after the first day, not after the fast pace | A one-day run would lose nothing by construction, but that day would have no protection |
| An extra contact for the report | Some 4 kB, or 15% of the demo's day. Not built |
| Decide on quiet hours, or with wider intervals | Quiet hours promoted the shuffled weights above |
| Offer the first candidate sooner | It would wait for the same busy hours, and be older. Not run |

## What remains

- **Few liars still hide a small harm.** With capped weights, their values of -50% still shift the mean and widen its interval, as the table shows.
  A trimmed mean would also trim a harm at a few sites, or on the night's few busy devices.
- **A decision covers hours, and a harm can depend on the hour.** After the abort above, the gate promoted a head that had partly recovered: -1.0% from 05:00
  to 08:20, but +1.8% over a day, and +4.4% in the evening. The candidate after an abort is now observed for 16 hours. Only a deterministic test covers that change.
  Scoring the previous day's rows would cover the cycle at once, but the candidate has trained on those.
- With two devices a site, a harm of 8% at a fifth of 300 sites was found in 8 of 10 generated fleets, by the first statistic.
- With 70% of the devices sending constant updates for half a day, no candidate was over 0.5% worse, and all three were promoted. That fault tests nothing.

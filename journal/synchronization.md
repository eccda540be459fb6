# Downloads without training, and storms

A device downloaded only when it trained, and needs 4 contacts a day to get a rollback. So the planner gave 10,000,000 devices a
cohort of 83,333, all within 12% of a round: 3,858 contacts a second at the peak, for a mean of 463. After a power cut, every
overdue device returned within 45 s and got an assignment.

Now the cohort is at most 2,000, and the other contacts only download, over the whole round. At 10,000,000 devices that is 556
contacts a second, and 654 at the peak (both computed). Such a contact is one request and one write of the record.

## What rare turns do to learning

`experiments/rare_turns.py`: real training of shell 0, 162,500 parameters, 32 updates a version. Devices share the source's series.
Gains in percent after 400 and 800 versions. Two evaluations of one setting differ by about 0.3.

| A device trains every | 20 versions | 120 (0.3.1 at 1,000,000) | 400 | Once, with an empty residual |
|---|---|---|---|---|
| `wifi`, seed 1 | 8.16, 8.20 | 7.87, 7.35 | 7.37, 7.69 | 7.37, 7.53 |
| `wifi`, seed 2 | 8.42, 8.79 | 8.07, 7.79 | 7.64, 7.81 | 7.64, 6.77 |
| `wifi`, seed 3 | 8.06, 8.48 | 7.98, 8.08 | 6.31, 7.28 | 6.31, 6.10 |
| `cesnet` | 0.80, 0.83 | 0.63, 0.58 | 0.53, 0.43 | 0.53, 0.50 |
| Generated | 12.49, 12.80 | 11.86, 12.36 | 11.42, 11.79 | 11.42, 11.54 |

**Wrong guess:** that old residuals would do harm. A residual from 400 versions earlier was better than none in four of five runs. The harm
is that a device with one turn in ten days has no error feedback at all. The first 40 versions, which decide the budget-days to target,
were within 0.3 in all four columns.

| Option | Result |
|---|---|
| Every device trains at each 50th contact | Built first. It is the last column, 0.9 points below 0.3.1 on `wifi` after 800 versions |
| Larger updates for rare turns | Not built. The smallest tier's memory and flash bound k |
| **One group of devices keeps the turns for 32 contacts** | Chosen. A device then trains every 100 versions, or every 25 at the slow pace. The schedule stays a pure function |
| The group also has a contact every 20 rounds | Not built. The first column suggests another 0.3 to 0.7 points, but it needs a second ring and a second period |

Contacts per turn are an integer, and the period of the contacts absorbs the rest. With a fraction, each enrollment would have drawn a new group.
A group of under 20,000 changes with each lap, because its data alone might not represent the fleet; that limit is a guess.

**A bug:** a group was first every n-th rank. Ranks rotate through sites of equal size, so with 50 contacts per turn a group had 18 of 900 sites, or 1 of 50.
Each block of n ranks now has its own pseudorandom offset.

With cohorts of 125, 500, 2,000 and 8,333, the gain after 20 versions was 7.55, 7.94, 7.79 and 8.10 (`wifi`, one seed). That is within the noise,
but 100 series cannot show what a larger cohort gains from more varied data.

## The rules that count updates

| Rule | With rare turns |
|---|---|
| Quarantine | It counts turns, not downloads. Counting contacts would have made every turn a probe. Within a group's 32 contacts, it is as fast as before. Outside the group, probes come at doubling intervals: at a fixed one, a faulty tenth of 10,000,000 devices would send 40% of the updates (computed) |
| Participation | A download keeps the reason for which the device could not train. With `NOT_SELECTED` first, a fleet without data would have counted as ready |
| Quorum, early seal | They count the turns of a slot exactly |
| Version lag in `status` | A download is confirmed only by the next contact, which made the lag one period too high. It now counts a sent download, unless that spans over two periods, as for a device that cannot activate any |

## Storms

A turn expires after three rounds. An overdue device still trains if the slot is its own, so the cohort grows in proportion to the devices
that have returned. A fleet of at most 2,000 keeps making up for turns. Gains after 10, 20 and 30 versions of the fast pace, on `wifi`:

| Devices | Making up | Expiry |
|---|---|---|
| 4,000, three seeds | 6.66, 6.93, 6.64; 6.66, 7.38, 7.24; 6.69, 7.44, 7.43 | 6.54, 7.44, 6.97; 6.81, 7.26, 7.11; 7.16, 6.74, 7.45 |
| 40,000, one seed | 5.50, 6.61, 6.98 | 5.51, 6.43, 7.24 |

Their plans are unchanged at every pace. No full simulation was run for this change.

Agents of 0.3.1 ignore the boot spread. They take their retry interval from the reply's `round_seconds`, so a device whose next contact is a download gets
a multiple that covers the spread. An access point boots with a wrong clock, and used to wait out its saved interval. It now deducts the downtime once the clock is set.

`experiments/cluster/contact_model.py` is **a model**: the real decision and the agent's real schedule for 10,000 of 10,000,000 devices, a capacity
of 3,000 contacts a second, and 10 s without service.

| Devices that boot | Agent | 99% are current after, s | Failed attempts per device |
|---|---|---|---|
| A fifth | 0.4.0 | 1,373 | 0.02 |
| A fifth | Without the boot spread, like 0.3.1 | 1,612 | 3.4 |
| All; the limit is 3,333 s | 0.4.0; like 0.3.1 | 5,328; 5,367 | 3.4; 4.5 |

Under 0.1% of them got an assignment. With a tenth of the attempts failing and a tenth of the devices busy, a new version reached 99% within 4.9 to 5.4 hours,
and the last within 5.8, at 1,000,000 and 10,000,000 devices and both paces. A contact every 6 hours would leave no time for those.

**With real processes, nothing at full size has run yet.** `bench fleet --storm-share 0.2` shared 4 cores with its three nodes and with other work, one run each:

| Devices | 99% current after, s | The others' updates | Failed attempts per device | Verified |
|---|---|---|---|---|
| 20,000 | 93 | 92% | 0 | Yes |
| 120,000, the leader killed, load average 125 | 201 | 63% | 3.2 | No: 63% shed, but all sums were right |

In the second run, 40 real agents of each of 0.4.0 and 0.3.1 (`experiments/cluster/storm_agents.py`) were all current within 97 s, after 0.3 failed attempts each,
while replayed check-ins took 8 to 26 s. So the starved generator probably caused its own timeouts; that was not proven. A run with 1,000,000 devices collapsed alike, and was stopped.
The spread follows the nodes' number and cores, not their measured load. Nodes that serve less than it assumes also shed the check-ins of devices that have a turn.

## A settled fleet

A large fleet had no slow pace, because it was already at 4 contacts a day. Its rounds are now 4 times as long, and its deltas get 40% of their bytes:
at most 202 kB per device and day instead of 508 kB, with 1,625,000 parameters and 10 MB. Those are the planner's bounds. Real differences of shell 0 were
far smaller, with either plan. One day of each, after 240 versions, with 16 updates a version:

| Source | Mean gain, 0.3.1's plan | Slow pace | kB a day, 0.3.1's plan | Slow pace |
|---|---|---|---|---|
| `wifi`, seeds 1 and 2 | 8.85, 8.13 | 9.10, 8.31 | 50, 50 | 32, 31 |
| `cesnet` | 0.86 | 0.88 | 48 | 31 |
| Generated | 13.04 | 12.88 | 46 | 29 |

The generated model was still improving, and ended 0.28 points behind. Real differences shrink by only 37%, because moves over a longer time cancel. Drift was not tested.

**Wrong guess:** that a lower share would save more. With 20% instead of 40%, `wifi` and the generator sent 32.3 and 28.7 kB instead of 32.0 and 28.8: a settled
model seldom reaches the limit. Its moves are indices that cross the dead zone and return. On seed 3, a dead zone of 1.3 times the usual one sent 20.9 and 17.8 kB, for
0.03 points more and 0.23 less gain than 0.3.1's plan. At 1.7 times, `wifi` sent 11.9 kB without a loss. We chose 1.25, and ran other seeds:

| Source | Mean gain, 0.3.1's plan | Slow pace | kB a day, 0.3.1's plan | Slow pace |
|---|---|---|---|---|
| `wifi`, seeds 1 and 2 | 8.52, 8.13 | 8.63, 8.34 | 50, 50 | 22, 22 |
| `cesnet` | 0.86 | 0.86 | 48 | 21 |
| Generated, seeds 1 and 2 | 13.17, 12.29 | 13.02, 12.20 | 46, 45 | 20, 19 |

That is 56 to 58% fewer bytes in the differences of shell 0. The wider shells were not measured.

## The decision's cost

`decide_check_in` for a download took 153 µs of CPU, and takes 72: the schedule and the slack are computed once per batch, and the reply is built once.

## Rules and constants in 0.4.0

A cohort has at most 2,000 devices. If a device's turns would be over 5 hours apart, it also has
contacts that only download, at least every 5 hours and spread over the whole round. The turns pass from one group of devices
to the next. A group of 20,000 or more keeps them for 32 contacts, because a residual helps only over several turns.

| Devices, with 1,625,000 parameters and 10 MB a day | 200,000 | 1,000,000 | 10,000,000 |
|---|---|---|---|
| Contacts per second | 11 | 56 | 556 |
| Contacts per turn, at the normal / slow pace | 1 / 4 | 5 / 20 | 50 / 200 |
| Boot spread on three 4-core nodes, s | 45 | 133 | 1,333 |

Each of these devices downloads at most 584 kB a day at the normal pace, and 202 kB at the slow one. There, a large fleet's
deltas get 40% of their usual bytes, as long as 200 kB a day remain, and the default `dead_zone` is up to a quarter wider.

After a power cut:

- Overdue devices spread their first contacts over the **boot spread**: the time in which the nodes serve a fifth of the fleet at
  125 contacts a second for each of their first 4 cores. Gateways shed a larger storm.
- In a fleet of over 2,000 devices, a turn expires after three rounds. An overdue device gets its download and its next regular turn.
- Agents before 0.4.0 return within 2 minutes. If they fail four times, they try again within about the boot spread.

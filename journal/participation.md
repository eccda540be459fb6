# A quorum and pace that follow participation

The plan counted every device that was ever enrolled. With 4 of 400 running, the quorum was 9, and a
device counts once per version, so there was never a version.

| Option | Result |
|---|---|
| Halve the quorum after each abort | Not built. The pace stays that of the large fleet, so most rounds are empty and each version gets a small share of the downlink |
| Counters in the control record, updated by gateways and revocations | Not built. Every first contact would conflict on one key, and silence writes nothing |
| Give the participants new, dense ranks | Not built. A write per device for each change |
| **The leader counts participants in the device records, and plans for them** | Chosen |

A participant has checked in, is not overdue, revoked or quarantined, and can train. The count runs before
a round would abort, so the same round can commit under the new quorum. The plan follows only changes of
more than 40%, because each new round length moves the slots.

Devices that take assignments and never deliver would still block the quorum. They stop counting after two
aborts of one version, not at once, so that a single bad round still aborts.

Ranks stay as they are, and wrap around a ring of the participants' size. A ring of the enrolled size
would put the first 14 of 40,000 devices into one slot. The size of a slot's cohort is then only an
average, so rounds do not seal early: that could refuse scheduled devices that are still training.

The recipe stays that of the enrolled fleet. The weight decay for 10 devices is 4,000 times that for
40,000, and would erode the model during an outage.

## The limits of P5

None gives a wrong answer. Each version records the quorum in force at its seal, and the audit checks it.
A commit below quorum needs the operator's consent, and a shell without updates keeps its weights.

## A remnant steered the model

That rule let the quorum fall to 1. With 59 of 60 `wifi` devices offline for 7 days, the last one,
which was healthy, took the gain from 9.0 to 2.3.

| Option | Result |
|---|---|
| A quorum of a share of the enrolled devices | Not built. It brings back the first problem: a rollout never trains |
| Scale the server rate by the share that takes part | Not built. A small rate only delays the damage: 10 of 60 devices publish about 900 versions in a week. Those versions also use up the rate schedule and the retention window, and the updates are in effect discarded |
| Require half of the devices that have ever contributed | Not built. Sites whose training hours are in different time zones are never there together |
| **Require half of the most contributors that took part at one time** | Chosen |

The requirement is a quorum. A device counts once per version, so the remnant's updates stay staged,
and are applied with those of the returning fleet. Nothing else had to change for P1 and P5.

A shrink and an outage look the same, except that revoking devices says so. The peak therefore halves
every 7 days. A fixed timeout would hand the model to one device after a long holiday. With the decay,
20 of 60 devices train again after at most 4 days, 10 after 11 days, and one after 34.

## An outage is not a smaller fleet

One aborted round caused a count. In a new fleet of 1,000,000, whose replayed devices first check in at their slots,
it found 3%, and rounds became 606 s long. A long outage does the same to any fleet: its devices are then overdue.

| Option | Result |
|---|---|
| Count silent devices as absent only after two aborts | Not built. A rollout to 30% commits every other round, and would keep the large plan for ever |
| Count only devices whose first slot has passed | Not built. A cluster can wait days for its devices, and then every slot has passed |
| **Silent devices count while one of the last four versions had 75% of a cohort per round** | Chosen. It ends at the second abort of a version, so a real loss is followed two rounds later |

## Spent budgets suspended training

In a campaign with 40,000 bytes a day and 30% failed exchanges, the quorum rose from 3 to about 50 until midnight, with 0.3.1 too. Of 105 contributors, 17 were known to be
stopped by their meters, and 42 were silent. Such a device now counts until the next day, like one that the gateway has deferred. A device whose failed attempts spend
its budget cannot say so, and still looks dead.

## Rules and constants in 0.4.0

The automatic quorum and round length follow the devices that take part: those that have checked in, can train, and are
not overdue, revoked or quarantined. The leader plans again when their number changes by more than 40%, but not after
one aborted round or an outage of the cluster.

So that a few devices cannot undo what the fleet has learned, training is suspended while fewer than half of the model's
peak number of devices, and fewer than 2,000, take part. The automatic quorum is then that half, and acknowledged updates
stay staged. Training resumes when the devices return, when you revoke the missing ones, or when the peak, which halves
every 7 days, has fallen far enough. After an outage of the cluster, silent devices still count for twice its duration, and
at most for the time between two contacts of a device. After a restore, they count for that time. Devices that have spent their budget count until the next day. Setting `quorum` turns this off.

# Cluster time

## The problem

Schedules were stored as wall-clock times, with one offset per node. With one of three clocks an hour
slow and another node restarting, the "time that a majority has reached" was the slow one, and every
device was told to wait an hour. After a jump of all clocks for 10 s, due times stayed up to 8 hours in
the future, and the day index stayed a year ahead.

## Options

The first three were rejected by reasoning, and not built.

| Option | Why not |
|---|---|
| Use the stored offsets in the majority, and clamp due times that are too far away | A device that got its reply during the jump cannot be reached to correct it |
| Rewrite the due times after a jump | A write per device, in a race with the gateways |
| The leader writes the time every second, and gateways add the age of their read | Up to a second of error, with rounds that can last one second |
| **Uptime plus a stored boot time per machine** | Chosen |

`CLOCK_BOOTTIME` is shared by a machine's processes, survives their restarts, is slewed by NTP and is
never stepped. The kernel's boot ID says whether a stored boot time still applies. Wall clocks are needed
only for UTC, and for the downtime when every machine has rebooted.

## When a day ends

| Rule | Fault |
|---|---|
| When the majority's date changes (as before) | A jump of 10 s renews every budget |
| At the midnight nearest to 24 hours after its start | A step back makes spent devices wait up to 12 hours longer than they were told |
| Only when the clocks run through midnight | A correction that steps over midnight gives a day of 47 hours |
| **That, or after 24 hours of cluster time** | A lasting step gives one short day |

A step back of less than 60 s extends the day, because it would otherwise add a day of a few seconds. A
property test over jumps of up to 3 years and 60 hours finds at most one extra day for a jump and its
correction together. That day cannot be avoided: a lasting jump looks exactly like the correction of
clocks that were wrong before, and days must return to midnight.

The same test found days that stayed 60 s before midnight for good, if the leader did not look at the clock
within the short day. A new day now starts at midnight if that has already passed.

Replies carry the day's start as `day_offset`, which costs no bytes while it is 0.

## Early sealing on the simulated clock

Devices of one window do not act in the order of their times, so a seal inside a window would make results
depend on the host. Checking for a complete cohort just before the deadline would run the code, but never
refuse anything. The simulator therefore ends a window in the middle of each round, and the leader may seal
there. Benchmarks and scripted tests keep one window per round.

With 200 devices for half a day, the second window and the counts of participants together took 111.9 s of
CPU against 109.7 s, with the same 2,088 updates and 239 versions (one run each, on a busy machine). But none
of those rounds sealed early, nor any of 157 in one campaign seed: with 85% availability and 120 s of
training, a cohort is hardly ever complete. The campaign now also draws fleets that are online and fast, and
reports its early seals.

A simulated clock jump passes each node's error to the same function as real readings. It does not shift
the wall clock of the processes; `tests/cluster/test_wall_clocks.py` does that.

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

## Rules and constants in 0.4.0

Rounds, deadlines and stored times, also those in `/v1/versions` and `/v1/devices/records`, use **cluster time**. It
follows the machines' uptimes and never jumps. It equals UTC unless a majority of the nodes' wall clocks has been wrong,
or was unreachable just after a reboot of all machines: it then stays behind by that downtime. The majority decides only where midnight is, and the times in `status`, the dashboard and replies. It is a majority of
all nodes, except those without a vote that the leader has not reached for 10 minutes. A node answers
devices with 503 if no leader has confirmed the time for 60 s.

### When clocks are wrong

A budget day lasts at least 24 hours of cluster time, within a minute, so wrong clocks cannot end it early. A day that
starts at another time than the majority's midnight is extended to the next one, up to 48 hours. The leader logs each
step as `wall_clocks_jumped`.

After all machines have rebooted, only wall clocks can tell the downtime. It counts as far as a majority of all nodes
confirms it. If no majority shows that the machines were off for 30 s or more, the clocks may have missed the downtime.
A majority's step forward then counts as downtime too, and can end that one day early. That stops when a day starts at
midnight, or when a majority has an hour of uptime and agrees on a time that is not behind the cluster's.

| Fault | Schedules | Budget days |
|---|---|---|
| A minority is wrong; or a majority jumps, and is corrected within 24 hours | Unchanged | Unchanged, within a minute |
| A majority steps forward by up to 15 minutes | Unchanged | Each ends a minute earlier, until they end at midnight |
| A majority jumps for longer, and again when it is corrected | Unchanged | One long day, on one budget. Then days start at its midnight |
| All machines reboot, with a majority of clocks ahead | Every device is due | The error counts as downtime: at most one early renewal, and then one at each of their midnights until a day after they are corrected. A step back on a day that began in the downtime extends that day to a midnight. If that step is wrong, it can cost one budget |
| All machines reboot, with clocks that are behind, or without a majority of the nodes | Continue where they stopped | Once a majority confirms the downtime and has an hour of uptime, a midnight within it ends the day; after over 24 hours, the next midnight may do so instead. Later days end at midnight |

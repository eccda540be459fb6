# The age of a load

## Problem

The width must follow present loads only. The agent reads samples late (a backlog, a pause, a collector's buffer), and neither its wall clock nor the
collector's need be right. 0.4.0 dated a load by its arrival, with [corrections for single cases](bugs/old-loads-decide-the-width.md).

## Options

The first three were rejected by their counterexamples, and not built.

| Age from | Fails for |
|---|---|
| The wall clock minus the timestamp | A collector with an unset clock or with local times, which would never widen the link |
| The smallest delay seen so far | The first read, which may have a file that is weeks old. A collector whose uptime stops in a suspend is late forever |
| The file's modification time | A stream, a copied file, and every line of a buffer but the last |
| The gaps between samples once one has arrived on time, and the dates until then | A constant delay of a collector that never had the agent's clock, which is taken for a clock error |

The last is `LoadClock`. Its remaining error is the safer one: a link that widens late, instead of one that never widens.

## Details

| Question | Choice |
|---|---|
| What a restart keeps | The decision's state, beside the clock. Replaying the stored rows would lose holds from single samples and from forecasts. With another capacity or hold, only the newest load counts |
| What a reboot keeps | Nothing. A device without a real-time clock may resume at about the time of its last write, so a surge from three weeks ago would look a minute old |
| Samples faster than time | The clock advances, so the lines of a backlog equal those of live rows. Jitter must not advance it, because each late sample and its punctual successor would shorten the hold |
| A forward step in a CSV file | The gap is cut to the time that has passed |
| A collector whose clock drifts | Up to 500 ppm of each gap is [no delay](bugs/collector-drift-counts-as-delay.md) |
| The link during a backlog | It stays as it is for up to 10 minutes, unless the source is live and the loads are present. A first start has no width to keep, and sets the default |

The property-based test found that a stored open row of an earlier boot removed the hold of `--default-width wide`, and that every line that arrived
alone counted as punctual. Now its source must have had another clock before. An exception for the dates of other time zones
[let a sample from hours ago widen the link](bugs/single-old-sample-widens-the-link.md).

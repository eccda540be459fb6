# Control groups and their intervals

**Problem.** `status` had a gain over a regression, most of which needs no fleet, and no figure for congestion. The comparison with an agent
without a version existed only offline, on raw telemetry.

## Decisions

| Question | Chosen | Rejected, without being built |
|---|---|---|
| The counterfactual | Real control groups | Each device replays the other policies. That is paired and far tighter, but a narrow link hides the load that a wide one would have shown |
| How a device learns its role | The existing `ServingAssignment(0)` and `widening` | A mode of its own on the device |
| Membership | A multiplicative hash of the device number, so a reader computes the sample without a scan, and a pilot has exact shares | A hash of the unit ID, which needs a flag in the summary row and a scan. A unit that a restore renumbers can change its group |
| Exactly once | Sums by arrival day in the device's record, which commits with the reply | Sums in the gateways, which a retry counts twice |
| Storage | 32 partitions of the sites, 3 groups and 8 sums: 3,072 bytes a day | A row for each site, which grows with the fleet |
| The interval | A jackknife over partitions, with Student's t at the effective number of partitions of the smaller group | Devices as independent units |

## The error figure

The first version averaged each day's error ratio. An idle day has an arbitrary ratio, and such days are common on real Wi-Fi. Devices now also send the regression's
error to a factor of 2, as the day's weight. On `wifi` seeds 1 to 3, the mean margins fell from 0.201 and 0.175 to 0.067 and 0.039. Those seeds are also among
the 20 below. No other part of the estimator was changed after a simulation.

## Coverage

Seeds 1 to 20 at `acb722df`, with real training. [Performance](../docs/performance.md#impact) has the counts: 19 or 20 for each of the 12 differences.

```sh
python -m tools.impact_coverage OUTPUT --scenario examples/wifi/scenario.toml --set telemetry.test_share=0.03
python -m tools.impact_coverage OUTPUT --set telemetry.test_share=0.01 --set telemetry.history_days=8
```

| The fleet minus, as exact (estimated) means | Congested minutes a day | Time wide, points | Error ratio |
|---|---|---|---|
| Without a version, `wifi` | +0.1 (+0.4) | +0.0 (+0.1) | -0.013 (-0.013) |
| Reactive, `wifi` | -1.9 (-1.0) | +1.9 (+2.7) | 0 (+0.002) |
| Without a version, generated | -1.8 (-1.8) | +0.9 (+0.1) | -0.058 (-0.059) |
| Reactive, generated | -7.6 (-7.3) | +3.4 (+3.2) | 0 (+0.008) |

All `wifi` seeds have the same day, and differ in the groups, sites and training. The simulator is open-loop, and replays a day with the weights of its end,
which have trained on its rows: the exact differences test the intervals, and are no figure of the gain. Bytes have no exact value, because a device has only one traffic.

## Time

`python -m experiments.operations.time_impact` reads a year of history and 24,576 full records, which is the sample of any larger fleet.
With 40,000 devices on SQLite, a first request took 0.91 to 0.98 s of CPU, and a repeated one 0.02 s (three runs). Listing the sample of 10,000,000 devices adds
0.24 to 0.26 s. A table of that size was not read. Most of the time is the decoding of records, about 40 microseconds each; a smaller sample would widen the intervals.
A node reuses the records for 5 minutes. The leader reads them once a day, beside its rounds.

## Coverage by comparison

The seeds, of 20, in which the interval of [`status --impact`](../docs/impact.md) contains the difference with every device in every group, and the mean margin.
Each run has 100 devices at 20 sites, one day of reports and a control share of 0.5 (`python -m tools.impact_coverage`, at `acb722df`).

| The fleet minus | Congested minutes a day | Time wide, points | Error ratio |
|---|---|---|---|
| Without a version, `wifi` | 19, ±3.5 | 20, ±5.2 | 20, ±0.053 |
| Reactive, `wifi` | 20, ±3.9 | 19, ±4.2 | 19, ±0.052 |
| Without a version, generated | 19, ±5.2 | 20, ±6.3 | 20, ±0.031 |
| Reactive, generated | 20, ±5.5 | 20, ±5.5 | 19, ±0.036 |

On `wifi`, every exact difference is smaller than its margin, so a pilot of this size and length cannot show a gain.

## Rules and constants in 0.4.0

A device's group follows from its number, so each site has about the same shares, and a larger share
keeps the earlier members. A unit that enrolls again under another number can change its group. A change reaches a device at its next contact.

- A device reports each UTC day of its telemetry at its first contact after that day, exactly once. While it is offline, it keeps 7 days.
  A day with under an hour of rows is dropped, and so is the unfinished day at a change of group.
- `--days` selects by the day on which a report arrived.
- About 8,192 devices of each group report, in a fleet of any size. The history takes 3 kB a day, and is in backups.
  Above 2,000 devices, the figures can be 5 minutes old.
- A row's width is the one in the output line before it. A hook that fails, and a widening within the row, are not seen.

A simulated device replays a day when it has ended, with the
weights that it serves then.

`--widening off` stays in force in every group.

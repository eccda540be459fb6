# Quarantine

## Problem

With 20% of the devices sending sign-flipped updates at the norm bound, up to 88% of the healthy ones
were worse than their own regression. The norm check passes such updates, and nothing named the
devices. A busy healthy device also reaches the bound, so the norm cannot be the test.

## Which statistic

Updates were recorded from federated runs without sockets (162,500 parameters, real training), and
statistics were computed afterwards. The real sets had their loss scaled by each device's deviation, so
that busy devices reach the bound. The table gives the range of per-device means, in hundredths, on
`wifi` with faults from day 0.4 whose updates were not applied. That is the hard case: the last faulty
devices, when the fleet no longer pushes back.

| Statistic | Healthy | Sign flip | Constant | Noise | Flip at normal norm |
|---|---|---|---|---|---|
| Share of updates at the bound | 0 to 97 | 100 | 100 | 100 | 0 to 90 |
| Cosine with the rest of the round | -14 to 25 | -2 to 1 | 2 to 6 | 0 | -2 to 5 |
| The same, only with unclipped updates | -19 to 27 | -13 to 7 | 0 | 0 | -5 to 10 |
| Cosine with a running mean | -37 to 36 | -7 to 6 | 11 to 16 | 1 to 4 | -3 to 5 |
| Change of update against change of weights | -7 to -1 | 0 | 0 | 0 | 0 to 1 |
| **Cosine with the device's last update** | -37 to 43 | 80 to 82 | 2 | 60 to 66 | -5 to 15 |
| **Cosine of magnitudes with the fleet's** | 29 to 79 | 41 to 72 | 6 to 8 | 5 to 6 | 31 to 65 |

- The first guess, the cosine with the other updates, fails. Near convergence healthy updates sum to
  about zero, so many healthy devices oppose the mean for good, and more than the flipped ones do. With
  35% faulty from the start, the faulty devices' cosines with the round (-59 to 31) overlap the healthy
  ones' (-27 to 61), because they are part of the reference. Constant devices *agree* with the running
  mean. Large updates therefore get 2% of the weight in the reference.
- Curvature looked like the principled answer: a true gradient opposes the weights' movement, whatever
  the device's data. But most of that signal was the device's own influence on the next versions, which
  vanishes in a large fleet, and a cosine of 0.02 does not survive a sketch.
- Error feedback supplies the signal for flips. A healthy update removes the largest part of the
  residual, so the next one differs. A change far above the bound fills the residual faster than
  updates drain it, so the same signs recur.
- A wrong guess: a constant change does *not* give repeated updates, because error feedback walks
  through its indices. It shows in the choice of indices instead.
- No statistic separates a flip at the normal norm. On `wifi`, 20% of those cost 1.4 points of gain.

All thresholds but the cosines' are relative to the fleet's median, so a model whose devices all repeat
themselves, or all use their own indices, quarantines nobody.

## Thresholds

Replayed recordings with 20% flips from day 0.4, on three gateways. The generated run ends 0.6 days later.

| Similarity limit | Score | Found, generated | Median updates until found | Healthy ever quarantined, scaled `cesnet` |
|---|---|---|---|---|
| 0.65 | 4 | 57 of 80 | 9 | 0 |
| 0.55 | 4 | 78 | 7 | 0 |
| 0.55 | 3 | 79 | 6 | 0 |
| 0.48 | 3 | 79 | 5 | 1 of 80 |
| 0.40 | 4 | 80 | 5 | 1 |

The choice is 0.52 and 3. The one healthy device was at the bound in every update. With the
forecaster's clipped gradients, none of these settings quarantined a healthy device on any real set.

## Where it runs

The leader sees whole rounds, but on more than three nodes it does not hold most payloads, and its
writes to device records would double the transactions and conflict with gateways. A gateway already
has the payload and writes the record, so screening there adds no I/O. Its reference is a cache of the
updates that it has seen. One and six gateways found the same numbers of devices in all 12 recordings.
The record gains a score, and a 128-byte sketch while the device's updates are large.

At 16,250,000 parameters (narrowest slice, real training, a busy machine) one assessment took 0.42 to
0.54 ms, against 0.07 ms for validation. It found all 10 devices with five kinds of large faults, and
none of the 28 healthy ones. To lower the cost, only about 200 updates of a round join the reference;
the others are decoded only if they are large or their device has a score.

## Probes

A refused update returns to the residual, so refused probes could never drain it and a repaired device
would never recover. Probes are therefore applied. Gain in % after 2 days, 100 devices, 20% flips from
the start, without sockets, one seed, on a prototype of the current forecaster:

| | Generated | `wifi` |
|---|---|---|
| No faults | 11.1 | 6.7 |
| Faulty devices never train | 10.2 | 6.0 |
| No probes | 10.6 | 6.0 |
| **A probe in 8 turns** | 10.4 | 5.8 |
| Backoff from 8 to 29 turns | 10.6 | 5.3 |

The differences are noise, and most of the loss is the missing fifth of the data. In `simulate` on
`wifi`, 16 of 18 quarantined devices recovered within 3.4 days of the end of a sign flip. A dense fault
leaves far more in the residual: by arithmetic, about 30 probes for each faulty update. Dropping the
residual at quarantine would fix that, but P3 forbids it, so it is left to the operator.

## The alert

It counts devices instead of averaging ratios, because an idle device's ratio can be 2 while its error
is tiny. The report reuses the steps of 5%, so a device counts as worse from 2.5%. Retention holds the
window's start at the last good version. A separate snapshot would take less disk, but downloads,
exports, rollbacks and backups would each need a second way to find a version.

## A faulty majority

With 90% flips, the first rules quarantined all 10 healthy devices as `opposed`. An update must now
repeat more than the fleet's median does to count as opposed, and none was quarantined. In the first of
these runs the alert fired at version 176, about 25 after the fault began, and named version 93.

## Results in `simulate`

About 100 devices, 162,500 parameters, evaluated every 2 hours. `tools/faulty_fleet.py` runs all cases.

| Traffic, seed, days | Fault, start day | Faulty quarantined | Healthy quarantined | Lowest gain | Final error against no faults |
|---|---|---|---|---|---|
| `wifi`, `cesnet`, `abilene`, 3, 2 | None | | 0 of 311, never | | |
| `wifi`, 3, 2 | 20% flip, 0 | 20 of 20 | 0 | 7.6% | -0.6% |
| `wifi`, 3, 2 | 20% constant, 1 | 19 of 20 | 0 | 7.9% | -0.6% |
| `wifi`, 3, 2 | 35% flip, 1 | 34 of 35 | 0 | 4.9% | -0.5% |
| `cesnet`, 3, 2 | 35% flip, 0 | 35 of 35 | 0 | -1.7% | 1.4% |
| Generated, 4, 2 | 20% flip, 0 | 20 of 20 | 0 | -2.0% (0.4%) | 1.3% |
| Generated, 4, 0.5 | 35% flip, 0 | 35 of 35 | 0 | (-0.2%) | |
| `abilene`, 4, 0.75 | 35% flip, 0 | 39 of 39 | 0 | -0.5% | |
| `cesnet`, 4, 0.75 | 35% flip, 0.25 | 34 of 35 | 0 | -2.1% (-1.9%) | |

The lowest gain comes before the quarantine, so the device's guard decides it. Figures in parentheses
are from a later revision of that guard. Raising its `EVIDENCE_RATE` from 1.5 to 2.5 changed the last
row to -1.6%.

## A regression: the gateway dropped its history

After requests were batched, the simulation test found 1 to 4 of its 6 flipping devices. The first
guess, noisier local training, was wrong: a run that found 1 of 6 found all 6 when its recorded updates
were replayed through the same rules. In the gateway, the screen was replaced every 3 to 4 versions, and
a new one assesses nothing for 12 updates. Read batches overlap. One read the record of version N, another
advanced the `EpochCache` to N + 1, and the first took the difference for restored data. A batch now
compares its entry with the one that it expected before the read. That alone gave 6 of 6.

The recordings also showed three narrow margins:

| Measurement | Change |
|---|---|
| With 3 flips among 160 devices, their similarity stayed at 0.42 to 0.63 for several updates. All were at the bound, and healthy devices with such similarities were below half of it. | The limit is 0.4 for a saturated update: at the bound, and 3 times the median. |
| At 1,625,000 parameters one flipping device left quarantine, with a similarity of 0.3 and an agreement of -0.6 to -0.77. | A saturated update is `opposed` without repetition. |
| At that size, healthy 512 MB devices were now and then `unrelated`, at 1 to 1.8 times the median norm. | Only a large update is anomalous. |

Rejected:

- A saturated limit of 0.35: the sketches of independent updates sometimes reach it.
- Adding similarity to opposition for saturated updates. On `wifi` at 1,625,000 parameters, where the
  similarity alternates between 0.3 and 0.85, the slowest detection took 4 updates instead of 11. But it
  quarantined 1 of 111 healthy `abilene` devices with `norm_bound = 0.07`, against none without it.

Results in `simulate`, one run each. No healthy device was quarantined. Detection took a median of
about 4 faulty updates, and at most 8.

| Traffic, seed, days | Flipping share, start day | Faulty quarantined |
|---|---|---|
| Generated, 160 devices, 5, 1.2 | 1%, 0.3 | 2 of 2 |
| `wifi` times 1,000, 12, 1 | 1%, 0 | 1 of 1 |
| `wifi` divided by 1,000, 13, 1 | 1%, 0 | 1 of 1 |
| `abilene`, 12, 0.9 | 1%, 0.3 | 1 of 1 |
| Generated, 9, 0.4 | 20%, 0 | 20 of 20 |
| `wifi`, 7, 1.3 | 20%, 0.6 | 20 of 20 |
| `wifi`, 1,625,000 parameters, 3, 0.3 | 20%, 0.05 | 20 of 20 |
| `abilene`, 8, 0.7 | 35%, 0 | 39 of 39 |
| `cesnet`, 1, 1 | 35%, 0.3 | 35 of 35 |
| Generated, 8, 1.1 | 35%, 0.4 | 34 of 35; the other sent only 4 faulty updates |

Two margins remain narrow. At 1,625,000 parameters, two healthy devices reached a score of 2. With
quarantine disabled and 35% flips on `cesnet`, the median norm rose to 0.9 of the bound, and a replay
quarantined one healthy device.

## Healthy devices in quarantine

Recorded runs of 25 fleets, replayed through the rules, showed two causes.

| Cause | Evidence | Change |
|---|---|---|
| A new model's heads start at zero, so its first updates have only heads, and norms then grow severalfold per version. Everything after them was large and `unrelated` | Versions 2 to 6, at 0.1 to 0.8 of the bound and 2 to 34 times the median | A large update has at least 38% of the bound. An unrelated one has at most twice the overlap of random indices |
| The only device with periodic bursts has a large gradient that the fleet never follows, so it repeats | Norm 0.9 of the bound, similarity 0.54, agreement -0.09. A rare sign flip has 1.0, 0.5 and -0.14 | No threshold separates these. The forecaster now limits its own change to about a fifth of the bound, which costs no gain |

Comparing with random indices also found a fault that the old rule missed: constant changes at 15,000
parameters, 12 of 12 instead of none. That needed 60% of the median overlap instead of 30%. Applied to all large
updates, it quarantined 2 of 9 healthy bursty devices at that size, so it holds only for saturated ones.

Agents of 0.2.0 and other trainers do not limit their change, so the second cause remains for them.

## The rules in 0.3.0

A gateway compares each update with the recent ones of other devices, and with the same device's
previous one. An update is *large* if its norm is at the bound, or is both twice the fleet's median and 38% of the bound. It is
*saturated* if its norm is both at the bound and 3 times the median. Only a large update can be
anomalous, and size alone is no anomaly.

| Cause | The large update | Typical fault |
|---|---|---|
| `unrelated` | Changes weights that other updates rarely change: its overlap with them is under 30% of the median (60% if saturated), and under twice that of random weights | Noise, a constant change, zeroed weights |
| `opposed` | Points against the fleet (cosine below -0.5), and is saturated or resembles the device's last one | A flipped sign |
| `repeated` | Resembles the device's last one (cosine of at least 0.52, or 0.4 if saturated, and well above the fleet's median), and does not follow the fleet | A stuck buffer, a flipped sign, a far too high learning rate |

An anomalous update adds 1 to the device's score, and any other subtracts 1. Quarantine starts at 3
and ends at 0. The score is in the device's record, so it survives restarts and leader changes.

## Faulty fleets with 0.3.0

All fits were frozen in the test period.

`python -m tools.faulty_fleet examples/wifi/scenario.toml --seed 51 --output-directory DIR` at `f0344ad`: 2-day runs in which
some devices send sign-flipped or constant updates at the norm bound, from day 0 or day 1. No healthy device ended in quarantine.

| The worst of four runs | 20% faulty | 35% faulty |
|---|---|---|
| Lowest gain at any evaluation, % | 7.8 | 7.3 |
| Final error over a run without faults, % | 1.3 | 0.6 |
| Faulty devices in quarantine at the end | 18 of 20 | 32 of 35 |

Generated fleets lose more: with 35% faulty from day 0, the error ends 2.2 to 2.5% higher (without sockets).

## Rules and constants in 0.4.0

A gateway compares each unusually large update with those of other devices, and with the same device's previous one.
Size alone is no anomaly. Quarantine starts once a device has sent three more anomalous updates than normal ones.

| Cause | The large update | Typical fault |
|---|---|---|
| `unrelated` | Changes weights that others rarely change | Noise, a constant change, zeroed weights |
| `opposed` | Points against the fleet | A flipped sign |
| `repeated` | Resembles the device's last one, but not the fleet's | A stuck buffer, a flipped sign, a far too high learning rate |

Limits:

- Fewer than half of the devices that train may be faulty. A faulty majority is not found, and can put healthy devices
  into quarantine. The alert above still fires. Devices of all tiers count equally, but those that a site's budget or
  hours slow down count less.
- A stuck dense change can be missed, because each update has other indices of it. The norm bound still applies.
- A fault that leaves the norm normal is not found: it looks like a device with unusual data.
- A healthy device with such large updates can look faulty. The forecaster limits its change to about a fifth of the
  bound. Do the same in your own trainer, or use `release --exempt`.
- This is no defense against an attacker who knows the rules.
- Only the first 131,072 parameters of the narrowest slice are examined. An update with fewer than 8 values there counts
  as normal, unless they are 0.5% of the slice. Updates of under 6 values count as anomalous only once a device
  has sent 12 more values in such updates than in its other large ones.
- A gateway process assesses nothing until it has seen 12 updates.

All advice on the model's quality needs a clear majority of at least 5 devices' recent reports. If it finds the model worse than the
devices' own regressions, the cluster logs `model_worse_than_regression`, and `status` and `SparsefedModelWorseThanRegression` name the last version that most
devices found at least as good. Training continues, and nothing is rolled back without `sparsefed rollback VERSION`.
That version is retained for up to 16,384 versions. After that, or if none was good, the alert names version 0.

A model is *new* for the first 100 versions of a cluster, a replacement or a `rollback 0`, until one has been good (for the forecaster: better than the regressions). It may then be
worse than persistence, and `status` has only a notice. A new forecaster may instead be worse than the regression, but not than both.
Your own model can raise the alert while it learns from random weights: if its error ratio is falling, wait for the alert to end.
Reports on a version that has not been published are ignored.

A quarantined device sends a probe update in one of 8 turns, which is applied like any other. Three normal probes end
the quarantine. In a large fleet, a device without turns probes whenever its time in quarantine has about doubled.

A quarantined device sends a probe update in one of 8 turns, which is applied like any other. Three normal probes end the quarantine.

If a clear majority of at least 5 devices finds the model worse than their own regressions, the cluster logs `model_worse_than_regression`. `status` and
`SparsefedModelWorseThanRegression` then name the last version that was at least as good. Training continues, and nothing is rolled back until you run
`sparsefed rollback VERSION`. That version is retained for up to 16,384 versions. After that, or if none was good, the alert names version 0.

For its first 100 versions, a model that is still poor gets only a notice.

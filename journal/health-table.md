# One scan, and one table of states and advice

## The problem

In a browser, 0.2.0 said "healthy" with every device revoked, called intact devices wiped, and advised longer
rounds whatever had stopped training. The dashboard, `status --device` and the alert rules each had their own
logic. Three scans defined an active device as within two rounds of its check-in, within 240 s of it, or seen within
a day. One read an unbounded key range.

## The design

`coordinator/fleet/activity.py` gives each record one *activity*: the first thing that keeps the device from
training. One scan counts activities. The leader's participants, a device's diagnosis and the cause of a stall are
all functions of them. The 240 s rule became the activity `late_check_in`. `operations/health/` has one row for each
activity and each cluster condition.

| Option for the alerts | Result |
|---|---|
| Keep PromQL over raw gauges, generated from the table | Not built: each row would state its rule twice, and PromQL cannot see training hours |
| One rule over a condition metric | Not built: it loses the released alert names, which people route by |
| **A condition metric, and a trivial rule for each name** | Chosen. The advice is a label, so it may hold no changing count. Rules that need all nodes or a history stay in PromQL |

The cost: decoding and classifying a record takes 14.6 to 19.0 microseconds, against 8.7 to 10.8 for the status scan
of 0.2.0 (100,000 generated records, three alternating runs on a loaded machine). A million devices thus take about
20 s, so the leader waits 2 s for a scan and then drives rounds while it continues.

## Bytes and lost state

A check-in has two counts. Both include the meter's reserve, 231 kB of a 10 MB budget. 0.2.0 showed the first count
as use, and took a second one above the budget for a lost meter. With a budget lowered to 200 kB, both were wrong.

| Option | Result |
|---|---|
| The agent reports its reserve | Costs bytes, and does not help released agents |
| The coordinator computes the reserve | It does not know which budget the meter has: a reply can be lost |
| **The difference of the two counts** | Chosen. It is the meter's dated bytes at any budget. Undated bytes appear one contact later |

A reordered check-in and a restored meter look the same. Only what follows tells them apart: an intact meter
grows again. So growth clears the suspicion, and only five check-ins without it, or a meter that reports its
whole budget twice, mean lost state. A single restore is therefore named only as a possibility.

The old reserve also made the gateway refuse a device for the rest of the day. It now answers such a check-in with
the new budget, and asks again. The first attempt did so for every device. One that had really spent the new budget
could not answer, and looked silent.

The meter errs high. With 150 simulated devices, lossy links and reboots, `status` showed at most 91.6 kB where the
wire carried at most 61.5 kB. That count is the one which stops a device, so it is shown as it is. A power loss
during a transfer adds its whole reservation, about 200 kB. With 4 reboots a day and the budget lowered to 200 kB, that
showed 3 of 36 devices as over budget, after at most 12 kB on that day (seed 22). The diagnosis now names this cause.

## What else was wrong

- Longer rounds made silent devices active again. A contact now stores the round length that the device was told.
- The comparison with the simulator found a wiped site shown as an outage: most of its devices were waiting for the
  next day. Wire meters must now explain less than half of the silence.
- Ignoring all reports from before a rollback kept an alert that newer reports on the same old version had ended. They
  are now ignored from the first later report on.
- Twenty real agents got the advice to roll back in their tenth minute, from a few reports worse than persistence,
  while the gain was 2.5%. A tier with a positive gain now raises no such finding.
- A page's own request got a Basic challenge, to which a browser responds with a login dialog instead of
  returning status 401 to the script.
- An outage could be shown before every device of a site is overdue. Two devices that are switched off would then be
  a false outage, so this was not built.
- Deriving the stall alert from causes lost the released alert for a stall without one. A row for 6 hours restores it.
- The state `behind` made the released commands refuse the whole summary. Dropping it would count such devices as
  active again, so only its count moved to a field that those commands ignore.

## Causes and advice need evidence

In a browser, 0.3.1 still made false statements. Each came from a rule that guessed.

| False statement | Cause | Rule now |
|---|---|---|
| A device that a lowered budget had stopped "is off", and its site has an outage | The record had only the budget of the last check-in, but the device had learned the new one with its verdict | The contact also stores the verdict's budget. A meter has stopped a device only if the budget that it was last told cannot pay for a check-in |
| "Nearly spent budget" beside 0% and 220% | One activity for 90% of today's, yesterday's or a raised budget | Separate activities. The limit is computed from the last transfer and the meter's slack: 90% of 10 MB leaves room for hundreds of check-ins |
| One spent budget stalls training, while 7 of 12 agents are off | Silent devices were left out whenever the others could reach the quorum | The largest group is the cause. Only devices that were never seen, or whose site would not train anyway, are left out |
| Advice to roll back from one report a tier | The comparison with persistence had its own threshold, and no warm-up | One function for all advice and for red figures: at least 5 reports, and a majority of two standard deviations |
| Advice to roll back a new pilot at version 11 | 14 of 20 reports had tied with the regression, which ended the warm-up. Then 15 were 5 to 10% worse | Only a gain ends a forecaster's warm-up |
| "The next version is late" in half of the page loads of 3 devices | Their turns share one round in four | It is late once the schedule has selected a quorum since the last version |
| A fleet that only lacks rows is critical | `can_train = false` had one meaning | A device that has never trained, and reports no fault, is collecting rows |

| Option | Result |
|---|---|
| Compare a silent device's use with the budget now in force | Not built: lowering a budget would explain away a site's real outage |
| Write the verdict's budget into the ledger | Not built: the next check-in's decisions compare with that field |
| A fault bit for zero updates | Not built: earlier agents would not set it |
| Zero updates from the devices' receipts alone | Not built: after all agents stop, one faulty device would speak for the fleet. Receipts name the devices |
| **Zero updates from the sum digests of the last 8 versions** | Chosen. It stores nothing new |
| Let an agent that starts busy check in at once | Not built: a busy device makes no contact for two rounds by design. The advice for "never checked in" says so |

A fleet of fewer than 5 devices never gets advice on its model. Its figures say that they are too few to judge.

## The headlines

`status` starts with a headline, and lists each cause with its advice (`health` and `findings` in `--json`). The
[dashboard](../docs/operations.md#the-dashboard) and the [alerts](../docs/operations.md#runbook) use the same table, `operations/health/table.py`.

| Training | Causes |
|---|---|
| is not healthy | No metadata quorum or leader; fewer devices than the quorum; rounds that fail because of the devices; a stalled merge; zero updates; a model that is worse than the regressions, or that the fleet cannot train |
| needs attention | A pause; rounds that wait for paused sites, budgets or the rest of the fleet; no version for 6 hours (30 with training hours) without a known cause; a node that is down, under 5 GB of disk or over 10 s off; over 30% of the devices silent or unable to train, over 2% in quarantine, or none seen; a model worse than persistence; a backup that is outdated, 26 hours old, or missing after a day; devices without any rows; a budget that pays for no contact |
| is healthy | None of those. Training hours, a new model, devices that collect rows, outages of sites and smaller counts of devices are notices |

## Rules and constants in 0.4.0

`status` starts with one of three headlines, and lists each cause with its advice (`health` and `findings` in `--json`).
Training **is not healthy** if rounds cannot succeed, every update of the last 8 versions was zero, or the model is worse than
the devices' regressions. It **needs attention** if it is paused or waiting, a node or many devices have a problem, or a
backup is due. Otherwise it **is healthy**, also during a site's outage, and while new devices collect rows.
A cause is named only if the records show it, and advice on the model needs enough evidence.

The **error ratio** is the model's recent error divided by that of persistence: the interquartile mean of the active
devices' latest reports since the last rollback, each rounded to 0.05 and capped at 2. The
**gain** compares the last 7 days' forecasts with the devices' own regressions, so it takes days
to react.

Totals come from a scan of all devices: they are current up to 1,000 devices, and otherwise at most 10 s old on a node that
is not overloaded. `--device` is always current. Beyond 65,536 devices, the quality history, the model's alert and the surge threshold use a fixed
sample of at most that many. Beyond 2,000 sites, `--json`, the metrics and the dashboard's list have the 2,000 that need attention most,
and those with settings. `--sites`, `--site` and a search cover all.

| State | Meaning |
|---|---|
| `active` | It checks in on schedule. Its diagnosis (`activity` in `--json`) says whether it trains, or why not |
| `busy` | Its busy signal was set at its last contact. It still gets new versions |
| `behind` | It checks in, but has another model, or could not afford the current version. Totals in `--json` have it as `behind_count`, beside `states` |
| `silent` | More than two rounds past its check-in, or four if it was busy: it is off, cut off, refused, or stopped by its wire meter |
| `never_seen` | No authenticated check-in yet |
| `quarantined`, `revoked` | See quarantine and revocation |

A site has an **outage** if none of its devices checks in, and spent budgets, lost state or an outage of the cluster explain less
than half of that.

Until a device confirms a download, `--json` has it as `sent_version`. The fleet's version lag counts such a download of up to two periods' versions, unless an update is to follow.
A revoked record whose ID has been enrolled again is not counted.

A device's metered bytes are those of its last contact, without its reserve. They
err high after lost packets, by up to 100 kB for each timeout, and by about 200 kB
for each power loss during a transfer. A budget is *spent* if the rest
pays for no contact. A device is *over budget* only if its charged bytes exceed the budget, as on the day on which you
lower it. Its *budget use* is the larger of the two counts, as a share of the budget now in force, and can exceed 100%.

An *overrun* is a metered count above every budget that the device had on that day. It needs attention, and
`?condition=overrun` of the dashboard lists the devices. A meter above the budget permits no contact, so
an overrun usually shows on the day of the device's next contact, until that UTC day ends.

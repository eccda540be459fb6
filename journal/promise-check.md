# Independent check of the promises

## The check of 0.4.0

Checked commit: 57e022ebcfc1875a4442e56604228df8ef821684. All runs on it passed. No run on it or on the two sources before it found a wrong
answer or lost data. Three of those earlier runs [failed for other reasons](#failures). A model ran them with
[tools/promise_check](../tools/promise_check/README.md), several at a time, on 17 cores of one busy machine. It wrote none of the product,
except the four lines of the checked commit that correct the audit. The model that led the release read those.

### Promises

| Promise | What each record must show |
|---|---|
| P1: exactly once | Each update has one verdict. A version's sums are those of the updates acknowledged on its base, and the others are staged on every node. With the linear recipe, the weights are recomputed too |
| P2: the budget | Every payload is charged, within the budget, and a repeat is free. A real agent's interface counters stay within the budget, and no clock jump moves the day |
| P3: no lost mass | At every index of each real agent, produced = residual + pending + acknowledged, across kills |
| P4: durable, ordered versions | Every node ends with every version as first seen. Heads and activations never go back. Each difference gives the published weights. A stale device gets parts or a reason |
| P5: atomic rounds | Each version has its quorum, unless an operator consented |
| P6: telemetry stays local | Decrypted requests have only the protocol's fields, coarse error ratios, and no marker value |
| Pins and rollouts | Each reply names the versions that a separate model of the operator's changes selects. An agent serves published weights, switches after a whole transfer, and raises its number also on a return. A check-in with only a comparison gets no transfer |
| Rollbacks | Each publishes its target's weights once. No later part or assignment leads to an undone version |
| Several models | P1 and P3 to P6 hold for each of two models, whose requests race for one record. P2 holds for their sum, and the added model leaves the default one's share |
| Sharing `none` | The agent sends no update and no report, and no such device is assigned |
| Minimum update count | No version changes a shell that fewer than 4 updates cover |
| Revoke, erase, pause, settings | A revoked device is not served. No node lists an erased ID. Replies follow the accepted settings |
| Failure model | No fault postpones a contact by minutes if bytes are ample. After the faults, each model gets three new versions |
| Backup, rotation, restore, new model, upgrade | `lifecycle` and `tools.upgrade_check` check P1 to P5 across them, with the campaign's checks, which are part of the product |
| Local privacy; control groups and the gate | Only the product's own audit, in one simulation each, before the audit's correction |

Not observed:

- The brief's scale and hardware: 40,000 devices, 5,000 updates in a round, 65 MB, memory tiers, separate machines and slow disks.
- A real power loss. Processes were killed, so no unsynced write was lost.
- UTC midnight on the real clock. Only simulations crossed one.
- The randomizer's distribution, the impact figures, and the gate's decisions. No rollout was promoted or aborted by evidence.
- Erasure beyond the device list, a site's `sharing`, tags, and pins across a restore.
- That a repeat is free for a device with two models, since the other model's charges can come between two replies.
- The default optimizer's arithmetic, forecast quality, telemetry input, the width and its hooks, and quarantine.

`docs/guarantees.md` keeps every promise of 858edc4b, and every test that it names exists. P2 has become stricter for tiny budgets and wrong clocks.
The new features add limits: P6 lists three more reports (an own trainer's loss, comparisons and impact counts) and rows in `/dev/shm`, and
`remove-model` deletes staged updates and residuals. Comparisons are sent by default once the gate is on.

### Runs

Counts are the sums of both models, and updates are the acknowledged ones. Requests include attempts without a response.

| Commit | Seed | Run | Voters | Faults | Requests | Updates | Versions | Result |
|---|---|---|---|---|---|---|---|---|
| 57e022eb | 61020 | `local`, linear recipe, flash errors | 1 | 23 | 39,174 | 1,182 | 121 | Passed |
| 57e022eb | 61021 | `local`, default recipe | 3 | 19 | 34,042 | 1,486 | 162 | Passed |
| 57e022eb | 61022 | `local`, linear recipe | 5 | 14 | 28,558 | 1,319 | 155 | Passed |
| 57e022eb | 61023 | `lifecycle`: backup, rotation, restore, faults, new model, faults | 3 | 6 | | | | Passed |
| 57e022eb | 61024 | `tools.upgrade_check` from 0.3.1 | 3 | | | 219 | | Passed |
| 57e022eb | 61025 | `tools.bit_flips` | 3 | 15 | | | | 9 intact, 6 repaired |
| 57e022eb | 61102, 61130, 61131 | Campaign: 3 simulations | 3, 5 | | | | | Passed |
| b9975672 | 61010 | `local`, linear recipe, flash errors | 1 | 21 | 34,577 | 469 | 71 | Passed |
| b9975672 | 61011 | `local`, default recipe | 3 | 13 | 27,684 | 528 | 101 | Passed |
| b9975672 | 61012 | `local`, linear recipe | 5 | 10 | 19,577 | 376 | 62 | Passed |
| b9975672 | 61017 | `local`, linear recipe | 5 | 10 | 27,336 | 1,133 | 155 | Passed |
| b9975672 | 61007 | `local`, 1,300,000 parameters, flash errors | 3 | 12 | 28,483 | 659 | 99 | Passed |
| b9975672 | 61008 | `local`, dense, 7 nodes | 3 | | | | | **No result** |
| b9975672 | 61008 | The same, with the corrected recorder; 76 partial sums | 3 | 15 | 25,094 | 939 | 107 | Passed |
| b9975672 | 61013 | `lifecycle`, the same steps | 3 | 5 | | | | Passed |
| b9975672 | 61014 | `tools.upgrade_check` from 0.3.1 | 3 | | | 243 | | Passed |
| b9975672 | 61018 | `tools.bit_flips` in the record log, with failures | 3 | 20 | | | | 9 intact, 11 repaired |
| b9975672 | 61019 | `tools.bit_flips` | 1 | 20 | | | | 13 stopped, 7 unaffected |
| b9975672 | 61009 | Simulation: 90 devices, epsilon 8, a restore | 3 | 2 | | 38 | 8 | Passed |
| b9975672 | 61015 | Simulation: 60 devices, the gate, control groups | 3 | 3 | | 165 | 28 | Passed |
| Both | 61100 to 61118 | Campaign: 10 simulations, 9 of operations | 3, 5 | | | | | 61102 and 61111 **failed**, 17 passed |
| 883d6341 | 61000 | `local`, linear recipe, flash errors | 1 | 25 | 39,150 | 1,165 | 124 | Passed |
| 883d6341 | 61001 | `local`, default recipe | 3 | 17 | 31,030 | 1,247 | 171 | Passed |
| 883d6341 | 61005 | `local`, linear recipe | 3 | 17 | 27,667 | 1,292 | 165 | Passed |
| 883d6341 | 61002 | `local`, linear recipe | 5 | 14 | 29,585 | 1,222 | 130 | Passed |
| 883d6341 | 61003 | `lifecycle`, the same steps | 3 | 7 | | | | Passed |
| 883d6341 | 61004 | `tools.upgrade_check` from 0.3.1 | 3 | | | 248 | | Passed |
| 883d6341 | 61006 | `tools.bit_flips`, with failures | 3 | 20 | | | | 5 intact, 15 repaired |

The commit is that of `src/`. b9975672 differs from 883d6341 only in `benchmark/round.py`, and from the checked commit only in `audit/charges.py`.
The campaign's checkout moved from 883d6341 to b9975672 during its first seeds. It was stopped after 19 of 24 seeds, to free the cores for the checked commit.

On the checked commit, nine real agents spent their whole budgets of 119,992 bytes. Their interfaces counted 44 to 81% of that, because the meter charges each failure
with all that can still arrive, and keeps 25,600 bytes for retransmissions. Scripted devices sent 329 check-ins with only a comparison, but real agents only one
(six in the earlier runs).

### Failures

- **Seed 61102: a false alarm of the audit.** A device's first check-in after midnight was charged 743 bytes, once, and its reply was lost. The repeat got only
  the new day, and the audit took that reply for the whole transfer. It now waits for the next one (`test_repeat_after_midnight_may_get_only_the_new_day`).
  The failed record has no violation on the checked commit, and the seed passes.
- **Seed 61111: the campaign gave up too early.** After `replace-model`, one update was staged below the quorum of 2, so `rollback` was refused, as documented.
  The campaign tried three times in 4 s, and the second update was acknowledged 0.03 s before the last attempt ended. Nothing was changed, so this can recur.
  That schedule ended before its final checks, and was not repeated.
- **Seed 61008: an error of the recorder.** Its added model inherited the dense recipe, so the cluster rightly refused the lower budget.

### Planted defects

The checks found 15 of the tool's 16 defects, on one node (seeds 60003 to 60005 before the last changes of `src/`, and 61016). `drop_partial_sums` was not run. `pin_undone_versions` and
`ignore_quorum` were each missed once, and found with another seed. In the first miss, no accepted change named an undone version. The second was not examined.

Two new rules were corrected in those rehearsals: an erased unit has no site, and so no site's pin, and an agent need not switch after a repeat that can lack parts.

## Checks during the work on 0.4.0

A model that wrote none of the redesign ran `tools/promise_check` and the campaign on 4 to 12 cores of one overloaded machine. It also
wrote the fix below. Later commits are not covered, nor are separate machines, UTC midnight, upgrades or planted defects.

| Commit | Seed | Run | Voters | Faults | Requests | Updates | Versions | Result |
|---|---|---|---|---|---|---|---|---|
| 880f20b0 | 44001 | `local`, linear recipe | 3 | 4 | 4,664 | 39 | 15 | **Failed** P2 |
| da9ea419 | 44001 | The same, with the fix | 3 | 11 | 15,412 | 547 | 75 | Passed |
| da9ea419 | 44002 | `local`, linear recipe, flash errors | 1 | 19 | 26,047 | 362 | 48 | Passed |
| da9ea419 | 44003 | `local`, default recipe | 3 | 11 | 18,453 | 437 | 57 | Passed |
| da9ea419 | 44004 | `local`, linear recipe | 5 | 11 | 22,619 | 401 | 49 | Passed |
| da9ea419 | 44005 | `lifecycle`: backup, rotation, restore, faults, new model, faults | 3 | 4 | | | | Passed |
| b3c86f77 | 44006 | `local`, linear recipe, 1,300,000 parameters | 3 | 13 | 19,860 | 582 | 48 | Passed |
| 880f20b0 | 44100 to 44103 | Campaign: 2 simulations, 2 of operations | 3, 5 | | | | | 44101 **failed**, 3 passed |
| da9ea419 | 44101, 44110 to 44113 | Campaign: 3 simulations, 2 of operations | 3, 5 | | | | | Passed |

The commits are 880f20b0bd3443ec1631920fdd0356c408337df8, da9ea4199e3b623e5300428e16925f9dba4e85e7 and
b3c86f774d9d9f5d5997d334ad83fa8855b002ee.

**Seed 44001.** One download was sent 11 times for one charge, and the limit is 9. After an etcd failover, a check-in recognizes its
own commit by the stored record. Three copies in one read batch had the same time, so their records were equal, and each took the one
commit for its own. 0.3.1 has the same code. Each copy now has its own time
(`test_copies_of_a_check_in_do_not_share_a_commit_after_a_failover`).

**Seed 44101.** The next commit came 48.9 s after a fault, and the limit is 30 s. The audit passed. The node voted again within 8 s,
and the leader stayed. The round contained the end of the simulated run, so the simulator's final scoring of 120 devices, on
overloaded cores, counted as recovery time. That scoring was not timed by itself. Nothing was changed: in the second run the fault
came earlier in the simulated day, and the commit took 3.4 s, so it does not show that the failure is gone.

## The check of 0.3.1

Checked commit: 5504a881382c0ca02be1d6c91bb9c1f12120638e. No run found a wrong answer or lost data. One failed through an error of its
harness. A model that wrote none of the product ran them on 16 cores of one busy machine, with checkers that are not in this
repository. "History" records real agents and scripted devices under load. "Operator" injects faults during commands.

| Seed | Run | Voters | Faults | Requests | Updates | Versions | Result |
|---|---|---|---|---|---|---|---|
| 42000 | History | 1 | 10 | 18,578 | 1,343 | 25 | **Failed** one rule |
| 42000 | The same, with the corrected harness | 1 | 10 | 16,510 | 1,522 | 26 | Passed |
| 42001 | History | 3 | 12 | 48,489 | 1,619 | 46 | Passed |
| 42002 | History, 1,300,000 parameters | 5 | 7 | 14,455 | 1,759 | 39 | Passed |
| 42003 | Operator, with an upgrade from 0.2.0 | 1 | 23 | 4,855 | 150 | | Passed |
| 42004 | Operator, with an upgrade from 0.3.0 | 3 | 16 | 3,345 | 214 | | Passed |
| 42005 | Operator | 5 | 8 | 2,309 | 121 | | Passed |

The harness had set the only node's clock back by 30 s without recording a wrong majority. All 900 flagged replies follow that clock,
as [documented](../docs/failures.md#wrong-clocks). The history checker detected all 16 planted defects in each record; the operator
checker plants none. Wire bytes reached at most 94.8% of the budget. The restores of the first three history seeds lost 271 updates that were
acknowledged after their backups.

The history checker now lets a version that a restore merges again differ in its timestamp. On one node, a lost disk becomes a kill.

The records also show token roles, training hours, upgrades and parts of `status`. They could not observe the other promises in the list
below, corrupt disks, forked agents, or reboots with wrong clocks.

## An earlier check of 0.3.1

Checked commit: ac5f9df00f42e320dbd6c44d50c23fdbbfd5be4c. None of its eight runs found a wrong answer or lost data. Two failed
one outdated rule of a checker, and pass with its correction. A model that wrote none of the product ran them, up to four at a
time, on 5 cores of one busy machine. `local` and `lifecycle` are commands of `tools/promise_check`. "Independent" is an
independent checker, which is not in this repository. It records 3 real agents and 766 scripted devices across one midnight.

| Seed | Run | Voters | Faults | Requests | Updates | Versions | Result |
|---|---|---|---|---|---|---|---|
| 31108 | Independent, 1,300,000 parameters, one restore | 1 | 11 | 20,460 | 1,924 | 39 | **Failed** one rule; passes with its correction |
| 31104 | Independent, two restores of one backup | 3 | 13 | 24,585 | 2,573 | 68 | **Failed** one rule; passes with its correction |
| 31111 | Independent, 1,300,000 parameters | 3 | 12 | 14,419 | 1,540 | 43 | Passed |
| 31105 | Independent | 5 | 18 | 22,295 | 2,867 | 82 | Passed |
| 31102 | `local`, linear recipe, flash errors | 1 | 9 | 13,338 | 173 | 31 | Passed |
| 31103 | `local`, default recipe | 3 | 11 | 12,112 | 355 | 46 | Passed |
| 31101 | `local`, linear recipe | 5 | 8 | 11,218 | 240 | 33 | Passed |
| 31106 | `lifecycle`: backup, rotation, restore, faults, new model | 3 | 3 | | | | Passed |

Requests include attempts without a response. Updates are the applied ones for the independent checker, and the acknowledged
ones for `local`. The independent checker made 618,602 comparisons, and detected all 16 defects that it planted in each record.
In its runs, an agent's wire bytes reached at most 86.9% of the budget. The restores lost 202 updates that were acknowledged
after their backups, as [documented](../docs/backup.md#updates-and-devices).

**The outdated rule.** "No agent loses state" exempts a shell whose version a restore has undone, and recognizes it by its
message. 5e337a6 reworded that message, so the rule reported 4 such shells in each of the two runs. Both records were checked
again with a copy of the checker that differs only in that string.

Runs on earlier commits:

| Commit | Seed | Run | Result |
|---|---|---|---|
| 84acedf | 31005 | Independent, five voters, two restores, 16 faults | **Failed** the same rule; passes with its correction |
| 84acedf | 31003, 31004 | `local` with 1,300,000 parameters and flash errors; `lifecycle` | Passed |
| 082f50f | 31000 to 31002 | Independent on one node; `local` on five nodes and on one | Passed |
| 082f50f | 4201, 4301 | `tools.upgrade_check` from 0.2.0 and 0.3.0, with 647 and 716 acknowledged updates | Passed |

The records show P1 to P5, verdicts, transfers, rollbacks, pauses, revocations, the budget day under clock steps, and the recovery
after each fault. They could not observe these promises:

- P6, beyond the protocol's fields and a search for a marker value.
- Durability through a real power loss. Processes were killed, so no unsynced write was lost.
- The default optimizer's arithmetic, partial sums (no run had one), non-voters, slow disks and separate machines.
- The 65 MB model, and 5,000 updates in a round. The largest round had 543.
- The automatic quorum, the planner, the pace, the gateway's load limits, and the time limits for slow nodes and scrubs.
- Telemetry input, forecast quality, a device's memory and flash writes, proxies, own models and quarantine.
- Token roles, training hours, `status`, the dashboard, alerts, the simulator and the installation. Upgrades ran only on 082f50f.

## The second check of 0.3.0

Checked commit: 3019ee306515429bd435d54b76a272fa065eea6e. No run found a wrong answer or lost data. Two failed for other
reasons. A model that wrote only the fixes below ran them, several at a time, on 4 cores of one busy machine.

| Commit | Seed | Run | Acknowledged | Versions | Result |
|---|---|---|---|---|---|
| 3019ee3 | 9006 | `local`, linear recipe, 13 faults of processes, disks and the network | 689 | 61 | Passed |
| 3019ee3 | 9003 | `tools.bit_flips`, three nodes, 20 flips | | | 12 rejoined, 7 intact, **1 outage** |
| 46ca94e | 9005 | `local`, default recipe, 1,300,000 parameters, 13 faults | 657 | 80 | Passed |
| 46ca94e | 9003 | `tools.upgrade_check` from 0.2.0 | 582 | 103 | Passed |
| b0dd1c3 | 9004 | `local`, five nodes, dense, 9 faults, 1 partial sum | 669 | 61 | Passed |
| b0dd1c3 | 9002 | `tools.bit_flips`, one node, 30 flips | | | 22 stopped, 8 unaffected |
| 4eaa285 | 9003 | `local`, seven nodes, dense, 1,300,000 parameters, 9 faults, 2 partial sums | 69 | 14 | Passed |
| 653133c | 9002 | `lifecycle`, three gateways per node: backup, faults, rotation, restore, new model, faults | | | Passed |
| 653133c | 9001 | `tools.bit_flips`, three nodes, 30 flips | | | 20 rejoined, 10 intact |
| 653133c | 9005 to 9008 | Campaign of operations | | | Passed |
| a3c4f6d | 9012 | Simulation at real size, 16 devices, 20% lost responses, 3 faults of the leader | 202 | 66 | Passed |
| 46f80e8 | 9001 to 9004 | Campaign of simulations | | | Passed |
| 46f80e8 | 9001 | `local`, linear recipe, 1,300,000 parameters, 12 faults | 772 | 77 | Passed |
| 46f80e8 | 1 | `tools.upgrade_check` from 0.2.0 | | | **Failed** |

- **The upgrade.** A decoded recipe got an empty `fixed_names` back, which upgraded nodes then served. Nodes of 0.2.0
  skip that field, but its commands crashed on the status. 46de472 fixed it.
- **The outage.** The tool took a flipped `history.json` for intact, and went on before the scrub had found it. It then flipped
  the same file on a second voter and killed the third. With two corrupt disks of three, the cluster stopped and said
  why, as documented. The tool now waits for that file's repair too. The same seed then passed, but no flip hit that
  file, so that run does not test the change.
- An empty database file made the check of etcd's pages raise `ValueError`. 347b774 fixed it.
- Reading the changes did not reveal [the node that never served again](takeover.md#a-node-that-never-served-again).
  The campaign of operations and the upgrade check have one gateway per node, so they cannot find it.

Two scripts that were not kept also passed: the upgrade with 1,300,000 parameters and two gateways, and new agents that
defer every payload against a node of 0.2.0.

| Changed test | As strict as before? |
|---|---|
| `test_independent_arrivals_share_few_batches_within_the_maximum_delay` | **Looser**: 406 batches instead of 289 at 200 requests/s. It follows the new target of 64 per batch |
| The two tests of the batch delay under saturation and late requests | **Removed** with those rules. One test covers the new rule |
| The steering tests | Replaced with the design. **No test with real sockets** now shows that load spreads over gateways; one shows that a hung gateway is bypassed |
| One wrong surge report among 10 or 30 devices | Changed behavior: the others keep a threshold, which may be 35% higher |
| `bench soak` sets a quorum of 1 | **Easier**: its rounds no longer abort below the quorum |

Not covered: separate machines, slow disks, a real HAProxy or proxy with deferred payloads, and the conversion of a large fleet's
index keys. Only unit tests are known to reach a sum above 32 bits.

## The first check of 0.3.0

Checked commit: b4ba19ce4f983834cf0efe4273d4b3a4cf80df12. Its three runs passed, and so did those on three
earlier commits. No seed was repeated. A model that wrote none of the product's code ran them, several at
a time, on 4 cores of one busy machine (load average 50 to 160).

| Commit | Seed | Run | Acknowledged | Versions | Result |
|---|---|---|---|---|---|
| b4ba19c | 751 | `local`, linear recipe, 13 faults | 536 | 63 | Passed |
| b4ba19c | 752 | `lifecycle`: new model, backup, faults, restore, faults | 146 | 16 | Passed |
| b4ba19c | 753 | `tools.upgrade_check` from 0.2.0 | 521 | 90 | Passed |
| fa0ab0c | 741 | `local`, default recipe, flash errors, 13 faults | 605 | 69 | Passed |
| fa0ab0c | 742 | `lifecycle`, all cluster defaults, 13 faults | 11 | 2 | Passed |
| fa0ab0c | 743 | `lifecycle`: backup, rotation, restore, faults, new model, faults | 206 | 27 | Passed |
| fa0ab0c | 744 | `tools.upgrade_check` from 0.2.0 | 577 | 101 | Passed |
| 3c10d0b | 704 | `local`, five voters, flash errors, 8 faults | 190 | 34 | Passed |
| 3c10d0b | 705 | `local`, dense, the defect `drop_partial_sums` | 194 | 22 | Found it |
| 3c10d0b | 722 | `tools.bit_flips`, one node, 20 flips | | | 18 stopped, 2 unaffected |
| 3c10d0b | 731 | `tools.upgrade_check` from 0.2.0 | 573 | 99 | Passed |
| 32482c4 | 701 | `local`, default recipe, 10 faults | 315 | 36 | Passed |
| 32482c4 | 702 | `local`, the other eight defects together | | | Each one's check failed |
| 32482c4 | 703 | `lifecycle`, all cluster defaults, 25 faults | 20 | 6 | Passed |
| 32482c4 | 721 | `tools.bit_flips`, three nodes, 30 flips | | | 17 rejoined, 13 intact |

In seed 702, `drop_updates` also fails the check that `lose_master_weights` must fail, so that run does not
show the second one by itself. `lifecycle`'s agents have their default options, but a backoff of at most 1 s.

### The fast pace, the optimizer and the metadata layout

`local` sets the round length, so it never has the fast pace, and `lifecycle` checks charges but no wire
bytes. Wire bytes at that pace were therefore checked only by the product's own audit. The last three rows
come from scripts that were not kept.

| Question | Method | Result |
|---|---|---|
| Does P2 hold at the fast pace? | Simulations with 12 reboots a day, 30% lost responses, 10% cut transfers and 4 faults of the leader or all nodes. Seed 711 (150 devices, 1.3 days, also without node faults), seed 712 (60 devices, 0.12 days) | No violation. At most 33,807 of 40,000, and 113,661 of 1,000,000 wire bytes |
| Does a new leader have the same Kronecker state? | Before each of 24 versions of generated sums, one a rollback, a second model restores the checkpoint and replays. 65,000 and 1,300,000 parameters | Identical moves and checkpoints, on one machine |
| Do lookup pages lose or repeat a device? | 36,006 records: provisioning before, during and after an upgrade, three commands at once through a kill, replacements, backup and restore | Every ID and factory key has its record |
| Does the check without `HashKV` accuse an intact member? | 165,178 keys, 95,000 record changes, two kills and an empty disk | No, in three complete passes |

The first run of the lookup script was invalid: it started the new code as the old release, and passed a
wrong option to `replace-device`.

### Findings from reading the changes for scale and failover

- Each gateway had its own timer for spreading connections, so the others undid the decision of a saturated
  one within 0.5 s. One of four kept 78% of the connections. After b155edd it has 25%.
- An enrollment's factory keys had lost their limit. b155edd restored it.
- No test covered the compaction that replaced etcd's own. 3c10d0b added one.
- Left: under light load one gateway gets all connections, so if only that process hangs, its whole node
  is silent. This was not run.
- Left: `over budget` now follows only the ledger. A real overrun of the wire meter is shown as a spent
  budget, and only `metered_bytes` reveals it.

| Changed test | As strict as before? |
|---|---|
| `test_counters_wrap_and_reset` no longer has a counter of exactly 0 at the wrap | Yes. Its old data now gives two more missing values and no wrong one |
| The restore test lowers the quorum before its last count | Yes, no assertion changed |
| `test_timeout_grows_while_every_node_is_silent` expects a second short timeout | Changed behavior, asserted exactly |

Not covered: separate machines, slow disks (`quorum_needs_slow_disk`), `local` with a large model, and
real agents across UTC midnight.

## The check of 0.2.0

This and all later sections are about that release.

Checked commit: c2d969afba4cd765b2350d30a142d441f40990a0. All eight runs on it passed:

| Where | Seeds | Runs |
|---|---|---|
| One machine | 601 to 603 | `local`: flash errors with 1,300,000 parameters; five voters; clock jumps, bit flips and slow nodes |
| One machine | 604, 605 | `lifecycle`: an upgrade from 0.1.0, backup, rotation, restore, a new model and faults; the planner's round length |
| Five voters on separate machines | 611 to 613 | `record`, and `lifecycle` with short and with default rounds, through a delay, a partition, power losses on two and on all nodes, 20 IOPS, a clock step of 8 hours on one node and a pause. Then a rotation, a restore and a new model |

`src/` has had one change since, so the check must be repeated: `819bdea` detects a flipped bit in the name of a
JSON file's checksum. That fault stalled one of 1,000 bit-flip trials on three nodes.

The findings B3, B7 and B1's single slow clock were not reproduced on 0.1.0 for this check, and B7 was not tried on main.

A model that wrote none of the code of 0.2.0 did this check with
[tools/promise_check](../tools/promise_check/README.md). The tool uses no audit, simulator, merge,
optimizer or ledger code. It shares the codecs, the local launcher and the operator client, and takes
an agent's changes and final residual from the agent. [The check of 0.1.0](promise-check-0.1.0.md)
describes the load, the older faults and the 21 checks of the command `local`.

## Promises

P1 to P6, rollbacks, revocations and settings are checked as before. These are new:

| Promise | What the record must show | Command |
|---|---|---|
| Wrong clocks move no schedule and no day | With steps from -54 years to +1 year on f or all nodes, and a restart meanwhile, no device with ample bytes waits over 120 s | `local` |
| No flipped bit is served or merged | All checks hold with 20 flips at a time in the files of f running nodes, etcd's database included | Both |
| Slow nodes cost only time | All checks hold with 100 to 600 ms of delay, or with nodes that run an eighth of the time | Both |
| A restart beside f dead voters needs no operator | That node becomes ready | Both |
| An agent never activates an older version after a read error | The earlier exemption is gone. Only a model that the agent marks as not loaded is skipped | `local` |
| An upgrade and a rotation lose nothing | Sums and mass reconcile from the first update of 0.1.0 on. No state file is lost | `lifecycle` |
| A backup holds what was acknowledged before it | Those updates are in the restored sums once, and keep their verdicts. No update to an undone version is acknowledged | `lifecycle` |
| A new model loses no acknowledged update | The retired residual is exactly the unacknowledged mass. The firmware's version never decreases | `lifecycle` |
| Training continues | After each step: a version, a forecast of every agent, and with 3 s rounds an acknowledged update of every agent | `lifecycle` |

## Runs during development

All ran on one busy 32-core machine (load average 50 to 125), on commits from b500bbf to 50023bf.

| `local` | Nodes (voters) | Seed | Requests | Acknowledged | Versions | Result |
|---|---|---|---|---|---|---|
| Linear recipe | 3 | 501 | | | | No result: the recorder changed `downlink`, which is now refused |
| 5 faults, flash errors, 250,000 parameters | 3 | 502 | 5,569 | 292 | 31 | Passed |
| All clocks an hour behind | 5 | 503 | | | | **Stalled**: correction 1 |
| 16 faults, default recipe | 5 | 503 | 24,236 | 1,481 | 124 | **Failed** one check; the record passes after correction 2 |
| 18 faults, flash errors, 1,300,000 parameters | 3 | 504 | 27,277 | 1,136 | 117 | **Failed** one check: correction 3 |
| The same seed again, 19 faults | 3 | 504 | 30,915 | 1,521 | 133 | Passed |
| Dense | 6 (3) | 505 | | | | No result: the recorder expected a partial recipe to reset the others |
| Dense, 12 faults, 66 partial sums | 6 (3) | 505 | 16,470 | 1,088 | 73 | Passed |
| 6 faults, default recipe | 1 | 506 | 7,983 | 186 | 23 | Passed |
| `record --config`, no faults | 1 | 521 | 2,677 | 195 | 19 | Passed |

| `lifecycle` | Nodes | Agents | Seed | Acknowledged | Slowest return to training | Result |
|---|---|---|---|---|---|---|
| Upgrade, rotation, restore, faults | 3 | 6 | 511 | 172 | 20 s | **Failed** one check; the record passes after correction 4 |
| All defaults | 3 | 12 | 512 | | | Stopped: the recorder missed version 1, and version 2 was 28 minutes away |
| All defaults, 3 faults | 3 | 9 | 513 | 9 | 1,789 s, for the second version | Passed |
| Upgrade, restore, new model, faults; 400,000 parameters | 3 | 6 | 514 | 116 | 12 s | Passed |
| The planner's round length for 10 MB a day, 4 faults | 3 | 9 | 515 | 9 | 280 s, for the second version | Passed |
| Upgrade, rotation, restore, new model, faults | 5 | 6 | 516 | 273 | 5 s | Passed |
| `--config`: rotation, restore | 1 | 4 | 522 | 47 | 7 s | Passed |

Planted defects: seed 532 found six of seven, and missed `restore_other_weights` because its only
accepted rollback went to version 0. Seed 533 found that one, and lost refused mass with rounded changes.
`lifecycle` (seed 531) found dropped updates. It had no refusal, so it could not find lost refused mass.

A separate script drove the device's update log (900,000 parameters, mixed widths) through 715 updates
with 197 failed `fsync` calls, 198 crashes and 62 torn appends. The mass was exact after every verdict.

## Corrections to the checker

Each followed a failure, and nobody else has reviewed them. None needed a change to the product.

| | Failure | Cause | Now |
|---|---|---|---|
| 1 | No quorum while the clocks were behind | The hook shifted only Python's clock, so gRPC's C library saw expired deadlines | gRPC keeps the machine's clock |
| 2 | A device had to wait 63,678 s | It was revoked, and the reply to its replayed upload has no reason | The bound ends at the recorded revocation |
| 3 | An agent's mass differed at 81,261 indices, by 1% of its norm | A narrow slice of a large model is rounded too. The bias was 0.003% | From 180,000 parameters on, the rounded change counts, and its projection on the exact one must be within 2% |
| 4 | Agents lost their shell files | A restore had undone those versions | Only shell files may be lost, and only after a restore |

Correction 3 shows a real change of P3: in a large model, the rounding error is not in the residual.

## Findings of 0.1.0

The reproductions of the faults in stored state, availability, forecasts and files ran on cd73d42 and on
the new code. All fail on the first and pass on the second, with these exceptions:

- Sign-flipped updates from 20% of the devices: on cd73d42, shortened runs left 18 to 44% of the healthy
  devices worse than their regression, but did not exceed the pooled bound. The new code quarantined
  only 5 of 20 in half a day before 706596a, and 20 of 20 and no healthy one in 1.75 days after it.
- The flipped bit in etcd: both scripts timed out. By then cd73d42 had served the wrong budget on one
  node, and the new code had passed the flip and the rolling restart for the first of three nodes.
- The copied data directory: on cd73d42 the script timed out with the device still stranded on day 3.
- A zeroed header did not end the agent of cd73d42 either. A closed pipe, a short `TCP_INFO`, a rising
  gauge, differing `cluster.secret` files and added fields were not tried on cd73d42.

## Changes to tests by others

| Test | As strict as before? |
|---|---|
| `test_federated_learning.py` compared the pooled gain instead of the worst tier | **Looser**. Restored in 6576d0c |
| Two tests of `test_command.py` checked timestamps instead of values, and `test_rows_are_forecast_after_a_read_error` only a count | **Looser**. 7541d98 compares values within 5%, and the rows' timestamps |
| The surge count after a fault covers a week, since 40 hours had failed | **Looser** than its first version. By its author's figures, 2 of 12 devices miss 25% over 40 hours |
| The new PyTorch simulation's bound went from 0.95 to 0.98 of persistence after a failure | **Looser** than its first version |
| The optimizer's small cohort is 5 instead of 10 | It follows the lower `full_rate_update_count` |
| An unusable rotated telemetry file is no longer logged; a silent gateway gets two attempts | Changed behavior, asserted exactly |
| The others: clocks, meter, decoders, state files, surges, telemetry, dashboard | Yes, by reading the removed assertions |

Three tests were unstable (e407b0a). A simulated fault in the phase `collect` could follow an early seal;
the injector now stops the leader in an open round. A reboot test raced with the write of the schedule.
Hypothesis drew literals from whichever modules were loaded; the clock case that it found was a day of
61 s that the test's 600 s step skipped, and 2,500 further boundary cases pass.

## Not covered

- A real step of the machine's clock, which etcd and gRPC would see too, and UTC midnight.
- Wire bytes of agents that connect directly, with interim responses and failover. Power loss on a device.
- Overload, full disks, the default optimizer's arithmetic, and a restore after a new model.
- Faults during a rotation, a restore or a replacement. They come between those steps.

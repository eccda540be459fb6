# Owners for the coordinator's state

## Problem

Three planned changes need the same files: a record log in place of one etcd key per device, several models, and
rollouts. In 0.3.1, 67 modules named a metadata key, nine wrote the one `Control` record, and a device record was 24
flat fields with one receipt and one transfer. About 550 lines let nodes of different releases serve together, so each new
format would have needed a gate too. A prototype with two coordinators on one store showed two concrete faults: model 0's
garbage collection would have deleted 30 live blobs of model 1, and with one transfer per device, model 1 got
`STALE_TRANSFER` in 27 of 30 check-ins.

The gain is fewer dependencies, not speed, so the condition was that no behavior changes.

## One metadata format

This replaces [the release gate](release-gate.md). An earlier release has no check of a format number, so its refusal must
come from code that it already has: it cannot decode a membership of format 4 or open SQLite schema 5, and it serves
nothing without the key `control`, which it takes for an unfinished restore.

| When the migration begins | Result |
|---|---|
| At the first start of any upgraded node | Rejected: an operator who upgrades one node at a time, as the last release allowed, would stop the cluster with the first |
| Once every member has registered | Rejected: a dead node would block it, and `remove-node` needs a cluster that serves |
| Once a majority of the voters has registered | Chosen. One upgraded node waits and can go back |

| How device records are converted | Result |
|---|---|
| At each read, and stored at the next write | Rejected, not built: no downtime, but the store would read two formats for ever, and silent devices would never be converted |
| All at once, in batches under a stored cursor | Chosen. Each transaction compares the cursor, so a kill, a second node and a paused node are the same case |

1,000,000 full records take 91 s from `migration_started` to `migration_finished` (one run; three nodes on 5 shared
cores). With etcd's cold start, the nodes were ready after 134 s. Converting a record takes 18 µs, so most of the time is
etcd's: writing the same records without a read took 70 s. The history of the rewritten keys stays in etcd until its next
compaction. Larger fleets were not measured.

The migration and the restore now build the lookup pages from the records. That removed the background conversion of
0.2.0's index keys, the second search path in every lookup, and the index from backups.

Two things that looked like code for mixed releases stay, because users' programs rely on them: the ordering of a request
without `Sparsefed-Last-Change`, and `behind_count`. One check of earlier agents is gone: zero alarm counts that an agent
before 0.3.1 reports after a restore are pooled again. The reproduction of a backup with mixed releases has no subject any more.

## The device record

One value holds the enrollment, the ledger, the agent's report and a map of progress by model.

| What decisions see | Result |
|---|---|
| The map, with a model ID at each access | Rejected before it was built: about 200 accesses would each need the ID, and any could read the wrong model |
| The record with one model's progress selected | Chosen. Only the change of the day touches the others, whose upload credit must expire too |

A full record has 566 bytes instead of 552, 8 of them for the unit's ID, and one without a contact has 71 instead of 81.
Decoding takes 5.5 µs, and encoding 3.3 µs instead of 1.4. Real compaction belongs to the record log.

`POST /v1/devices/records` returned the stored array, and independent checkers index it by position. It keeps that layout
through `FlatRecord`, which is also the format that the migration reads.

## Control

| Layout | Result |
|---|---|
| Compute the plan at each read | Rejected: settings that a later planner refuses must keep their plan, and the schedule's origin is state |
| Settings, counts, observations and plan as four records | Chosen. The first three have one writer each, and the plan changes with whichever of them changed |

Gateways compare only the settings, so their loop of up to 32 attempts after enrollments is gone. The publisher keeps a
short one, because a pause during a merge must not cost a replay. A batch reads three more keys.

`bench fleet --device-count 10000 --parameter-count 162500 --process-count 2 --gateway-count 1 --contacts-per-second 200
--duration-seconds 45`, alternately on 5 cores, with replayed updates. All runs were verified:

| | CPU per update, ms | Check-in p99, s | Acknowledgement p99, s |
|---|---|---|---|
| 0.3.1 | 6.67, 6.65, 6.55 | 0.49, 0.52, 0.52 | 0.47, 0.47, 0.47 |
| With the stores and other changes of the time | 6.64, 6.60, 7.01 | 0.57, 0.51, 0.57 | 0.49, 0.47, 0.49 |

A wrong guess: the mark of a plan that the migration has outdated first took the last position of `Control`. That array
is the response of `PATCH /v1/settings`, so the field's type would have changed for clients. The mark is now in the plan.

## The model ID

| Keys of the first model | Result |
|---|---|
| A prefix like any other's | Rejected, not built: blob names are files on every node and are inside archived version records, and a stopped etcd member's history is identified by the key `epoch`. A node of an earlier release that found no `head` would also initialize a new cluster over the clock |
| No prefix for ID 0 | Chosen. Nothing moves, and a message omits the field |

`tests/coordinator/test_model_ids.py` runs a second model on the same stores, and covers both faults of the prototype.

## What remains

- Only model 0 is created, led, backed up and garbage-collected. A single node's check of blob versions, the download cache's
  directory and the settings assume one model too.
- `operations.backup` names keys, because the file is a copy of stored entries. The record log must replace its device part.
- The keys of the membership, the credentials and the change log are in `state/records.py`, and their modules use them directly.
- The ledger infers a lost meter as before, because agents of 0.3.1 do not report it.

## Rules and constants in 0.4.0

Three stores own the keys of the training state. `import-linter` keeps them from all other modules, except those that copy
or convert stored entries.

| Store | Holds | Written by |
|---|---|---|
| `coordinator/fleet` | Settings and sites | The operator |
| | Clock and lease | The leader |
| `coordinator/devices` | Device counts | Enrollments |
| | The record log | Gateways and the operator; the leader trims it |
| `coordinator/models` | For each model: head, versions, checkpoint, and the leader's observations | The leader; the operator requests rollbacks and replacements |
| | Tags, pins and the rollout, with the head, which has their digest | The leader and the operator |
| | Segments | Gateways |
| | The plan | Whoever changes the settings, the counts or the observations, in the same transaction |

Keys, blob names and messages have a model
ID, which the first model, `default`, omits. The settings list the others, so nothing commits for a removed one. The keys of the membership, the credentials and the operator's change log
belong to `cluster` and `operations`.

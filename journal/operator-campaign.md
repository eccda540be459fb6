# A campaign of overlapping operations

## Problem

0.2.0 passed 200 simulated fault schedules and a check that ran an operator's commands in sequence. It
still lost published versions when a disk from before a restore returned, wrote backups that restored a
dead cluster, and revived rotated tokens. Each needs two things at once, or a node with its own files.

## Options

| Option | Result |
|---|---|
| More fault kinds in the simulator | Not built. Its clock stands still during a restore, its nodes share one directory, and its devices run in the checker's process, so it cannot test another release |
| The promise check's agents and faults, with drawn commands | Chosen. Its record knew one restore and one new model. It is now a tree of branches, and a rule says for each update and branch whether the branch must, may or must not hold it |

Both the campaign and the promise check now use `local_cluster/faults.py`. The simulator's injector stays
separate, because it stops the leader in a phase of a round and holds the simulated clock.

## What made it find faults

| Change | Why, and what it found |
|---|---|
| Old disks from any step | On 0.2.0, seeds 3, 9 and 19 hang after a restore. |
| 100 site changes in one process | A command needs 0.4 s to start and milliseconds to work. On 0.2.0, one of the 5 backups of seed 11 had `control` and `sites` from two snapshots, and restored a dead cluster |
| Only old directories that differ from the current one | Seed 23 passed on 0.2.0 before, because it drew a directory with the current token. Seeds 23 and 231 then both saw the rotated token accepted |
| Interruptions before a rename or a response, and faults that start there | 52 seeds passed on 0.3.0 with timed faults. With this change, seeds 1093 and 1947 killed `add-node` after its request and cut the power: the cold start waited for a voter that the operator's directory did not list. They were chosen after reading had suggested that fault |
| Repeating a command after its success | On 0.3.0, seed 37 rotated the certificates again during an interrupted `remove-node`. The leaving node never became ready after its restart, and the rotation held the lock that the removal needed. A rotation now refuses while a node is leaving |

The first two rows were measured with timed faults only; a seed's actions and faults
are the same now. Three planted defects (dropped updates, lost refused mass, a wrong rollback) were all
reported by seed 39.

Of 80 new seeds, 75 then passed. In 5259, a cold start counted a voter that had never joined against the
two current disks. In 5242, a rotation judged readiness by one node, whose old files kept it from reaching
another. In 5200 and 5256, a rotation waited for nodes that an interrupted restore had made unready. One
seed had not finished.

Seeds 7001 to 7120, half of each kind, ran at `8717f0a`, and 119 passed. In 7036, the backup held a pending
replacement. The restored cluster published it, and the repeated `restore` then refused the backup as another
model's. A restore now checks whether it is complete before it validates.

Seeds 8001 to 8204, all with operations, ran at `cdc1166`, and 203 passed. In 8192, a leaving node returned with old
certificates in a cold start. The others named the remedy, but the campaign skipped leaving nodes. Both seeds passed
in one run after their fixes.

## Wrong turns

- The first runs against 0.2.0 started its agents, but the current nodes. The process list showed it.
- 6 of 58 seeds failed because the restarted partition proxy took the ports of an added node.
- The check of P2 was empty: a young model's whole difference has about 250 bytes, so 200 downloads never
  reached a budget of 100,000 bytes. It now has 20,000, and the summary counts the refusals.
- With seven seeds at once on 4 cores, those with 3 nodes took 315 to 614 s. A waiting cluster costs
  processor time too, so more jobs than cores lower the throughput.

## The schedules in 0.3.0

Three `sparsefed device` processes train on the real clock, in rounds of 2 s. Each node has its own
configuration directory. In each of three steps, at least two actions overlap each other and one fault.
Half of the faults start at the interruption of a command.

| | Drawn from |
|---|---|
| Actions | `backup`, `restore` of any earlier backup, `configure --site`, `rollback`, `replace-model` and its `--undo`, `token revoke`, each `rotate`, `add-node` and `remove-node` |
| Interruptions | A command is killed, or stalls for 3 s, before it renames a file or reads a response. It is repeated until it succeeds, and sometimes afterwards |
| Faults, on as many nodes as are tolerated | Kill, pause, partition, corrupt files, an empty disk, and a disk or configuration directory from the start of any step so far. Some come with a kill of all nodes |

Afterwards, each backup that verifies and has not been restored yet is restored. `operator.log` has the
commands, their output and the faults. A schedule fails unless:

- Every node becomes ready by itself. It gets the operator's files only if `/readyz` asks for them and it
  has other certificates or members. The voter of an interrupted `add-node` is started if `/readyz` names it.
- Every action succeeds once the fault has ended, and has the effect that it reported.
- After each step, a version is published, and every agent forecasts and gets an update acknowledged.
- No node accepts a retired token, device secret or peer certificate, and a removed node has no current one.
- [P1 to P5](../docs/guarantees.md) hold. The checker recomputes each version's sums and each agent's mass from what
  the agents sent and received, across all restores. A fourth device downloads until its budget is spent.

The agents' backoff is shortened, so that they meet every fault. Wall clocks jump only in simulations, and
no schedule has `--initial-weights`, which needs files on each device.

## Rules and constants in 0.4.0

Seeds that leave 0 or 1 when divided by 5 then add a second model, replace it, restore a backup of both and remove it, each
under a fault. The promises are checked for each model.

A cluster starts with 0 to 2 non-voters, and 1 to 3 gateways per node. If it has non-voters, one step stops them and
replaces the voters' disks in turn. Half of the schedules have a step with full disks, for which a file size limit of 0
stands: writes fail with `EFBIG`, not `ENOSPC`.

A simulation runs 120 devices across the boundary of a budget day, with node faults, a fleet event,
unreliable links and faulty devices. It fails on a violation or gap in the audit, or if no round commits within 30 s of
the end of a fault.

Three real agents train while backups, restores, rollbacks, model changes, rotations and membership changes overlap each other and meet node faults.
`operator.log` records them. A schedule fails unless every node recovers, every action takes effect, training continues, no retired credential is accepted,
and P1 to P5 hold for each model. No schedule has `--initial-weights` or clock jumps.

# Restarting a voter from its own disk

## Problem

A voter never trusted its disk. With one of three voters dead, a clean restart of another, or a crash
of only its etcd, left no quorum to rejoin and no third log for a cold start. The cluster answered 503
until an operator ran a command that warns of data loss.

## Options

| Proof that the disk is current | Result |
|---|---|
| A file that marks a clean stop | An old copy of the disk has it too |
| A record on a peer's disk | That disk can be old too, and then validates an old copy |
| A record in the memory of every peer | An unreachable peer keeps its copy while the member runs on |
| A record in one node's memory, discarded before etcd starts | Chosen |

These were compared by argument; only the last was built. A start from a matching log is the same as
the end of a pause, which Raft tolerates. It also saves the two membership changes of a rejoin.

## Every start must discard the record

| Case | Rule |
|---|---|
| A start from the record | Claiming it removes it from the holder. If the answer is lost, so is the record |
| A cold start | Each voter discards all records before it publishes the report ids that it saw. No member starts before all have published |
| A voter with a record that a cold start leaves out | The same rule. Its log is current but lower, and with an old disk that the plan started it could elect the wrong leader |
| A transfer that is delayed or repeated | It names a token, which the holder replaces on every claim and cold start |
| A transfer without an answer | No second voter is asked |
| A rejoin while the holder is unreachable | Needs no rule. The record stays the true final state of a member id that has been removed |

The first plan was to have the restarting node claim from every peer before a cold start. A peer of the
previous release has no such route, which would have blocked cold starts during an upgrade.

A record read from the disk after a crash would validate a directory that was replaced while etcd ran.
So the log must still have the last commit index that etcd reported, and a marker file must have the
ctime that it got at etcd's start. Inode numbers would not do, because file systems reuse them. Both
values are in the supervisor's shared memory, so a crash of the member service is covered too.

After an exit with an error status, the database may be corrupt, so the member rejoins empty if the
others have a quorum. It uses its record only if they have none.

## Limits that remain

| Case | Why it cannot be automatic |
|---|---|
| A voter is missing, and a second node is killed or loses power | The remaining voter cannot tell a dead peer from one that is cut off. That peer and the second node may have committed a write, and the second node's disk may be old. Starting would lose the write with one bad disk |
| A voter is missing, and all others stop together | The same: no memory survives |
| The promoted learner with the highest log (cold-start.md) | It would need a write into etcd's log. `/readyz` now names the node and the command; it used to report lost disks |
| `cluster recover`, or more than f old disks | Beyond the tolerated failures |
| A virtual machine is reverted to a snapshot of its disk and its memory | Nothing on the node differs from a pause. Only a peer that saw its later acknowledgements could tell, and a quorum need not include one. The guarantees must state this assumption |

The first three stop the cluster and never give a wrong answer.

## Measurements

On a busy 32-core machine (load average 30 to 150). `experiments/cluster/interrupted_recovery.py` now
also drains nodes, kills only etcd or the member service, and restores copies that matched an earlier
stop record.

| Nodes | Trials (seed) | Acknowledged writes | Lost | All nodes ready: median, worst |
|---|---|---|---|---|
| 3, etcd 3.4.23 | 60 (11) | 24,284 | 0 | 2.8, 19.5 s |
| 5, etcd 3.5.16 | 30 (12) | 12,918 | 0 | 10.2, 26.9 s |

## The power loss that needs an operator

A power loss on all nodes needs an operator in one case: a rejoining node has stored an entry that no
other node has, another node has stored its promotion to voter, and it does not yet know that the
promotion is committed. An old disk could hide that the entry was acknowledged, so the cluster waits
for `sparsefed cluster recover`.

## Recovery in 0.3.0

| Situation | What happens, without an operator |
|---|---|
| A node restarts after SIGTERM, or one of its processes crashes | It continues from its own disk, also while other voters are dead |
| No matching record, and the others have a quorum | It discards its etcd data, and votes once it has caught up |
| No record and no quorum, and all voters run | They compare their logs, and start a set in which the newest must win. Disks from before a restore count as empty |
| A disk is empty, old or [corrupt](../docs/failures.md#damaged-disks) | The node repairs it before it opens the device port |
| A configuration directory is old | The node updates it, unless its certificates are revoked |
| A disk is full | Writes go to the other nodes until there is space |
| etcd reaches its quota | The voters are unready while they free space |

## Rules and constants in 0.4.0

On SIGTERM a node fails `/readyz` for `drain_seconds`, finishes its requests and exits. Restart one node at a time, and
run `sparsefed cluster wait` after each. Allow 90 s before SIGKILL: a voter reads etcd's log as it stops, which takes seconds
in a cluster that has been idle for a week. After 50 s it stops without a stop record.

Beyond the tolerated losses, the cluster stops if a voter or a running non-voter knows of
newer data. Otherwise it looks like a cluster that stopped earlier, or like a new one.

# Leads on the operator's tools and on access

Models that tested 0.3.0 and the later fixes left these leads. All runs used real nodes on one machine.

| Lead | Outcome |
|---|---|
| A delayed `add-node`, `remove-node`, `quarantine` or `release` | [Fixed](bugs/late-operator-request.md) |
| A repeated `add-node` adds a second node; `remove-node` counts a node that is no etcd voter | [Fixed](bugs/etcd-voters-differ-from-membership.md) |
| An upgrade with a very small `stc` budget | [Fixed](bugs/stored-settings-end-the-leader.md) |
| `enroll` during `replace-model` | [Fixed](bugs/export-mixes-models.md) |
| A pending replacement overrides later settings | [Fixed](bugs/pending-replacement-settings.md) |
| An update is accepted by another history | [Fixed](bugs/update-for-another-history.md) |
| A node that was removed while dead never exits | [Fixed](bugs/removed-node-keeps-running.md) |
| A rolling upgrade with a non-voter | No bug in one run from 0.3.0 with four nodes, using both releases' commands |
| A restore with five voters, a non-voter and separate directories | No bug in one run |
| A node exits wrongly after a restore | Not reproduced: two restores of six nodes and three of one, around a replacement, with restarts and kills. On empty disks, a node does exit if `cluster.toml` has a preset that does not fit its model, and names the remedy |
| A restore across midnight | No bug in one run with an agent: 1,337 bytes charged before, and 600 on the next day |
| The 65 MB model, partial sums, and own programs with `replace-model` | No bug. An own program moved to 16 million parameters and back, and its mass and exports reconciled. With partial sums, the sums before and after a replacement matched the payloads, also with the leader or its peer killed |
| `enroll` retries without a bound | [Fixed](bugs/enrollment-retries-without-bound.md) |
| Concurrent exports have no bound on memory | [Fixed](bugs/concurrent-exports.md) |
| 100 viewers overload the operator port | Reproduced with 40,000 devices on 3 cores, which also ran the clients: 10 of 385 answers were 503, and the leader changed. No wrong answer; not fixed |
| A search for a lone combining mark gives 500 | It gives 200 |
| `init` and the recipe accept unusable values | [Fixed](bugs/unusable-options.md) |
| The time zones `localtime` and `Factory` | The first is refused. The second is a zone of `tzdata`, and stays valid |
| The peak is not recorded if rounds seal early | [Fixed](bugs/peak-after-early-seals.md) |
| Overlapping token rotations; a rotation as root | [Fixed](bugs/rotation-damages-directory.md) |
| A delayed request counts as a reused secret | [Fixed](bugs/delayed-request-counts-as-reuse.md) |
| A unit refuses a rebuilt cluster | [Fixed](bugs/rebuilt-cluster-strands-unit.md) |
| An invalid `factory.key` blocks the valid secret | [Fixed](bugs/invalid-factory-key.md) |
| The audit blames devices outside the run | [Fixed](bugs/audit-blames-other-devices.md) |
| A backup from an outdated directory ends the alert | [Fixed](bugs/backup-from-outdated-directory.md) |
| A restore fails below about 2 Mbit/s | [Fixed](bugs/restore-fails-on-slow-link.md) |
| `init --from` refuses an old budget | [Fixed](bugs/move-refuses-old-budget.md). A budget that the planner cannot plan still needs an edit of `cluster.toml` |
| `backup` of 0.2.0 shows a traceback on an upgraded cluster | Reproduced, and equally with a node of the released 0.3.0. It exits with 1 and writes no file. The released command cannot decode the optimizer `kronecker` in the control record, which a backup must hold unchanged. The upgrade procedure replaces the commands before the next backup |
| `status` names no unfinished `remove-node` | Reproduced and fixed: `node_leaving` in the health table |

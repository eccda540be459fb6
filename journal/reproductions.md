# The reproductions of earlier bugs, after the redesign for 0.4.0

The stored state, unit identity, the agent's input, the forecaster and the wire meter were redesigned, so any fixed bug could have
returned. 109 scripts, which are not in this repository, reproduce the 104 bugs that 0.3.1 fixed and five that it had. A model that
wrote none of the redesign ran them on one overloaded machine.

Commit: da9ea4199e3b623e5300428e16925f9dba4e85e7. No script showed its bug.

| Subject | Scripts | Passed unchanged | Passed after an adaptation | Dropped |
|---|---|---|---|---|
| Nodes | 30 | 28 | 1 | 1 |
| Devices | 31 | 31, one only when repeated | | |
| Commands | 23 | 23 | | |
| Forecasts | 20 | 20 | | |
| Open in 0.3.1 | 5 | 5 | | |

## Adapted

**A leader that crashes at the end of the fast pace**, with 7,000 bytes a day and a cohort of 4. `init` now refuses less than 9,000
bytes. The copy writes 7,000 into `cluster.toml`, as an earlier release would have, and also asserts that the cluster uses that
budget. Its other assertions are the same. `init` has since accepted 7,000 bytes again, so the copy is no longer needed.

## Dropped

**A backup after `replace-model`, with one node on 0.2.0 and two on a later release.** Nodes of different releases
[no longer serve together](../docs/upgrades.md).

## Failed setups

- **A rollback must not activate a rejected version.** The script stops an agent, and then lowers its site's budget to 50,251 bytes.
  In one of three runs the meter had 205,338 bytes by then, so the device could not fetch the rollback. It activated no rejected
  version. SIGTERM during a contact costs about that much at a budget of 2 GB: 4 of 10 stops cost about 205,000 bytes, and 6 of 10
  with 0.3.1.
- **A partial download whose first moves have expired.** The setup waits 90 s for 10 versions. Under load these took 93 s, also with
  0.3.1. It timed out on 077af971, where a copy that waits 150 s passed.

## After rollouts, privacy and several models

The 84 scripts for nodes, devices and commands ran again, on commits from e6d7c404 to 73fd7bc0. 78 passed unchanged, two of them only
when repeated, five passed as copies, and the one with mixed releases stays dropped.

- On an overloaded machine, the interrupted `add-node` showed its bug once. The command forgot its pending node before it printed the
  result, which 1fe9d355 reorders. The other repeated script had reached its time limit.
- Three copies follow moved internal names. One does so too, and hides a log entry in place of a device's key. One waits 200 s for its setup.

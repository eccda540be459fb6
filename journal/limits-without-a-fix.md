# Limits that have no fix

In each case, two histories give the program the same inputs but need different answers. `docs/guarantees.md` or
`docs/backup.md` states each limit.

| Limit | Why |
|---|---|
| A node that is reverted with its memory votes with an old log | Its memory and disk equal those of a node that was paused at the snapshot, and that node must vote. The others cannot tell either, once the only other witness of a write has failed |
| More than f old disks, or a single node's whole old directory | Those disks equal the disks of a cluster that was stopped when they were copied. Only devices know more. `device_is_ahead_of_restored_data` logs that, but a cluster that stopped on a device's word could be stopped by any device |
| A backup with a configuration directory from before the same rotation | Neither holds anything that the rotation wrote, and the cluster that did is lost |
| A cold start with nodes of 0.2.0 and one old disk | The decision is made by released code. It stops and names the node to upgrade, and loses nothing |
| The residual is lost with the device's flash | It is dense, and a copy elsewhere costs several daily budgets at each change |
| Updates reveal something about telemetry | A gradient that revealed nothing would teach nothing. Noise or secure aggregation would limit it, but makes updates dense, beyond the budget |
| A remnant of the fleet trains after weeks | A long outage and a fleet that has shrunk send the same check-ins. Waiting for an operator was rejected, because the documented behavior is that training resumes. A fixed `quorum` waits for ever ([details](participation.md)) |

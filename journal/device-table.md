# The device table, compact records and the fleet's totals

**Problem.** With [the record log](record-log.md), each node keeps all device records itself. With 10,000,000 devices, a node has 6 GiB, and
`status` has 2 s for totals that took an hour.

# A node with a stale table was ready, and held check-ins

**Found by.** A model that paused a follower for 170 s under load.

**Symptom.** `/readyz` succeeded within 10 s of the return, 12,600 batches behind. The cluster's check-in p90 was 28 s, because interim responses kept devices from failing over.

**Cause.** Only a missing table closed the device port, and only if a poll saw it missing for 2 s. The replay of the log did not, also after a checkpoint that had loaded sooner.

**Fix.** Any process that finds more than one read of backlog, or needs a rebuild, closes the port unless the table is current 1 s later. [The design](../node-return.md) says why that cannot hit all nodes.

**Cost.** A rebuild of 1 to 2 s now resets the node's connections too. A backlog of fewer than about 200 batches still holds requests, however large those are.

**Test.** `tests/coordinator/test_log_backlog.py` and `test_node_closes_its_device_port_until_it_has_replayed_the_log`.

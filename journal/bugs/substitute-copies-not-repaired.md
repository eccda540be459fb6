# Copies on substitute nodes were never repaired

**Found by** two models that tested storage and request histories of 0.3.0.

**Symptom.** With two non-voters stopped, the three voters' disks were replaced one at a time. Each node reported ready,
and after the third, acknowledged updates and published versions had no copy left.

**Cause.** A write counts a copy on any node toward its quorum, but repair and scrub covered only the 2f + 1 nodes that
follow the writer on the ring.

**Fix.** `Placement.select_blob_holders` adds the replicas that the pointer names. If fewer than f + 1 of them are still
members, after `remove-node` or a change from three voters to five, it adds all voters. Otherwise non-voters that were
added but never started could be a blob's only holders.

**Cost.** In clusters with non-voters, the voters store a copy of each blob that a removed node was a replica of.

**Tests.** `test_substitute_replica_repairs_its_copy_while_the_holders_are_stopped`,
`test_voters_keep_a_blob_whose_replica_was_removed`.

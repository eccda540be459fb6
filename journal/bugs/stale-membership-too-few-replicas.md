# A node with an old membership acknowledged updates with too few copies

**Found by** a model that tested the core, by reading, and reproduced by another.

**Symptom.** After the fifth voter was added, a node whose storage process was paused acknowledged an update with two replicas
instead of three. Two failures before the voters' next repair could have lost it.

**Cause.** A write took f from the node's cached membership, which only the storage process refreshes, and only on a writable disk.

**Fix.** Each write reads the membership while it writes the replicas, and repeats them if the quorum has grown. A write whose read
preceded the addition still has the old quorum, like every earlier blob, and the voters' repair copies it.

**Rejected.** Comparing the membership's revision in the pointer's transaction: a restore would fail after any change of that
record, such as the activation of a release.

**Cost.** One more read of the metadata per blob, concurrent with the write. The throughput was not measured again.

**Test.** `tests/cluster/test_stale_membership.py`.

# Stopped non-voters stopped training

**Found by** a model that ran clusters with stopped non-voters.

**Symptom.** With two non-voters and one of three voters stopped, a new leader published nothing, and both other voters were ready.

**Cause.** Metadata needs a majority of the voters, but a blob was on 2f + 1 adjacent nodes of any kind.

**Fix.** The write quorum consists of f + 1 voters, so every majority of the voters has every blob. The adjacent nodes still get
their copies, which the partial sums use. Their copies count only after more than f voters have failed the write. The voters
fetch such a blob, and those of earlier releases, in their next repair.

**Rejected,** without being built: a handover at shutdown, which a killed node skips; and copying to the voters after the
acknowledgement, which costs the same bytes and leaves a window.

**Cost.** None without non-voters. Nine nodes with three voters store 4.1 copies instead of 3, and a voter stores about 70% of
the segments instead of a third (computed; the throughput was not measured again). A silent voter can delay a non-voter's
write by the hedge of 0.25 s.

**Tests.** `tests/cluster/test_stopped_non_voters.py`, `test_every_majority_of_the_voters_has_a_written_blob`.

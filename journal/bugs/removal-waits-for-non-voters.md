# `remove-node` waited for stopped non-voters

**Found by** a model that read the membership changes, and reproduced by another.

**Symptom.** With three voters and three dead non-voters, none of the three could be removed: each removal waited for the other two.

**Cause.** The removal skipped stopped nodes only if they were at most f, and counted non-voters. That was right while a blob's
copies could all be on non-voters. Since [the write quorum consists of voters](stopped-non-voters.md), it is not needed.

**Fix.** Only stopped voters count. Beside nodes of 0.3.0, which do not fetch the non-voters' blobs, all nodes still do.

**Cost.** None.

**Test.** `test_dead_non_voter_is_removed_while_two_others_are_stopped`.

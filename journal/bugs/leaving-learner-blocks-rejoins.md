# A leaving learner blocked every other rejoin

**Found by** a model that reviewed [the fix for etcd's voters](etcd-voters-differ-from-membership.md).

**Symptom.** `remove-node` of a node that was an etcd learner was interrupted. A voter that was killed afterwards stayed
at `rejoining etcd as a learner`, and `/readyz` named no remedy.

**Cause.** A leaving learner is no longer promoted, but it kept running. etcd admits one learner, and a rejoining node
removes only one that is stopped or hung.

**Fix.** A learner that finds itself leaving removes its own member, instead of requesting its vote.

**Cost.** None.

**Test.** `test_leaving_learner_does_not_block_another_rejoin`.

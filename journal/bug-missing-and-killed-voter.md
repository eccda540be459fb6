# One missing voter and one killed voter need an operator

**Found by** a model that read the documented limits. **Not fixed.**

**Symptom.** Of the voters A, B and C, C is down and B is killed. B restarts with an intact disk, but the cluster answers 503.

**Cause.** B has no [stop record](stop-records.md), so nothing proves that its disk is current.

**Why no general fix is safe.** These two runs leave A and B with the same disks, and A with the same memory:

1. A is cut off. C stops, B is killed, and B restarts.
2. A is cut off. B and C acknowledge a write. C stops, and B restarts from a copy of its disk from before the write.

A rule that starts A and B in the first run loses the write in the second, and an old disk is a tolerated fault. For the
same reason, B cannot vote during its rejoin before a quorum without it has confirmed its log.

**Not tried.** Keeping B's data during a rejoin would shorten that time, but not remove it. If A has led throughout and
can prove that no later term exists, its log is complete. No such proof is available once it loses its quorum.

**Test.** `test_killed_voter_needs_no_operator_while_another_is_missing` is expected to fail.

# One missing voter and one killed voter need an operator

**Found by** a model that read the documented limits. **Not fixed.**

**Symptom.** Of the voters A, B and C, C is down and B is killed. B restarts with an intact disk, but the cluster answers 503.

**Cause.** B has no [stop record](../stop-records.md), so nothing proves that its disk is current.

**Why no general fix is safe.** These two runs leave A and B with the same disks, and A with the same memory:

1. A is cut off. C stops, B is killed, and B restarts.
2. A is cut off. B and C acknowledge a write. C stops, and B restarts from a copy of its disk from before the write.

A rule that starts A and B in the first run loses the write in the second, and an old disk is a tolerated fault. For the
same reason, B cannot vote during its rejoin before a quorum without it has confirmed its log.

**Failed attempt.** A prototype let a majority of the voters make a cold start without the missing one. The first run then
recovered. But in the second, both nodes became ready without the acknowledged write, although A's disk was provably current and
C still had the write. Today that run waits for C, and loses nothing.

**Rejected by argument.**

| Idea | Why not |
|---|---|
| A proves that it has led throughout | It cannot exclude a later term once it has lost its quorum |
| C's ports refuse connections, so C has not run | A firewall answers in the same way, and C may have run between two probes |
| A and B remove C from etcd, so that every commit needs A | It helps only if B is killed after the removal. A returning C then has no vote, so B's death becomes an outage |
| B's run marker outlives its supervisor, in `/dev/shm` | A power loss erases it. A file system snapshot keeps the marker's ctime, and the commit index in memory can be 3 s old, so a reverted disk could pass |
| C's stop record stands in for its log | It covers only a clean stop of C whose record went to A, and would be a new agreement that 0.3.0 lacks |

**Tests.** `test_killed_voter_needs_no_operator_while_another_is_missing` is expected to fail.
`test_current_voter_and_old_disk_do_not_start_without_the_missing_log` is the second run, which any fix must still pass.

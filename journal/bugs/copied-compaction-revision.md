# A compaction revision that flipped on a running leader left a tie

- **Found by** a model that followed a lead on storage.
- **Symptom:** on etcd 3.5.16, `scheduledCompactRev` flipped on the leader, a lagging voter copied it, and all nodes lost
  power. The cluster then logged `etcd_members_disagree` and did not recover. Without the power loss, flips of either counter
  were survived on 3.4.23 and 3.5.16.
- **Causes:** etcd raises its revision to the counter and completes that compaction, after which the file passes
  [its check](compaction-revision-above-last-record.md).
  1. If both files still failed it, one was started after 20 s, because no other start was possible. Its node then forgot the damage.
  2. If the copy had already been committed, nothing refused it, and a member that is ahead lost a tie only if its revision
     exceeded the log's length.
- **Fix:** a member that started with known damage stops as corrupt at the first dispute. An unverified copy that is ahead
  loses a tie if it has no write at its compaction revision, which the other member has not reached.
- **Failed attempt:** the first fix alone passed only if the power loss preceded the copy's commit.
- **What remains:** a later compaction removes the second proof. The tie then stays, and is logged.
- **Tests:** `test_damaged_compaction_revision_is_repaired` and `test_member_that_had_to_start_with_known_damage_loses_a_tie`.
  Without the fixes they fail only on etcd 3.5. On 3.4, the check for gaps finds the skipped revisions.
- **Cost:** such a tie scans the copy's keys once per comparison.

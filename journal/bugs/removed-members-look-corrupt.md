# Many removed members made intact databases count as corrupt

**Found by** a model that tested the core.

**Symptom.** A voter behind a firewall repeats its rejoin every 17 s. After about 4,100 such removals, which would take 19 hours,
every voter logged `the key of a branch page is out of order` and stopped.

**Cause.** etcd keeps a record of each removed member for ever. The check of the file read 4,096 records of all buckets in a step,
but could resume only in the bucket of the revisions. It took a full step without a new revision for damage.

**Fix.** A step resumes at a bucket and a key. Counting only revisions would also have ended the error, but a step must fit between
two of etcd's commits, and would have grown without a limit. The search for a counter now skips the other buckets too.

A model that reviewed the first version found that each later step added the last page of the revisions again. After a commit between
two steps, that looked like a gap (`test_commit_during_the_steps_after_the_revisions_is_no_gap`).

**Cost.** None. Each failed rejoin still adds about 40 bytes to the database.

**Test.** `test_many_removed_members_are_no_damage_and_are_checked`, on a generated file, because real removals take minutes.

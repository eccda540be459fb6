# A learner with a damaged copy stayed behind for good

**Found by** the test of [an extra write](extra-write-replaces-intact-voter.md) with five voters.

**Symptom.** One node stayed at `catching up`, and two others waited for it, because etcd admits one learner.

**Cause.** The learner had copied a database whose revisions were shifted, so it refused every renewal of the lease and fell
behind. A linearizable read tells such a member from a slow one, but a learner refuses that read.

**Fix.** A learner that is behind all voters is judged once it has applied a voter's commit index.

**Cost.** The check of a slow learner takes up to 2 s longer to fail.

**Test.** `test_learner_that_has_applied_its_log_but_is_behind_is_corrupt`.

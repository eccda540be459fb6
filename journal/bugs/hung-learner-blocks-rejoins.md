# A learner with a hung disk blocked every other rejoin

**Found by** a model that tested the core. Of five voters, one had its file system frozen while it was a learner. A second one
that was killed did not rejoin in 150 s.

**Cause.** etcd admits one learner. A waiting voter removed it only if it gave no answer, but etcd lists its members from memory.

**Fix.** The voter also removes a learner that has not applied a committed entry within 30 s. The download of a large database looks
the same, so that timeout doubles at each expiry. The second voter was then ready after 35 s.

**Cost.** If two voters rejoin at once, a download of over 30 s is repeated.

**Test.** `test_learner_that_answers_but_applies_nothing_is_removed`.

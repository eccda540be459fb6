# A power loss during a promotion needed an operator

**Found by** a review, and reproduced by a model that looked for losses, with delayed log writes.

**Cause.** The learner had the highest log, with its own promotion, but did not know that as committed. So it could not
campaign, and an old disk could hide that its last entries were acknowledged.

**Fix.** When all voters have agreed on such logs, the learner appends one state record to its log, which commits the
promotion, and reports again. A cold start lets only the highest log win, and the winner commits all of it anyway.

**Cost.** This is the only write of ours into etcd's log, so it depends on that format as the reader does.

**Test.** `test_power_loss_while_only_the_learner_has_the_entry_after_its_promotion`.

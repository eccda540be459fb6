# A removed learner stayed at "catching up" for ever

**Found by** a model that checked clients' histories. A voter that was restarted during its rejoin never voted again.
Another model read that a paused learner blocks every other rejoin.

**Cause.** The learner's empty log got a stop record, and restarted after its member had been removed. It knew no peer
that could tell it so, and the monitor matched members by URL.

**Fix.** An unverified copy gets no stop record. The monitor stops a member whose ID the quorum does not list. A node
that waits for another learner removes it after 10 s without an answer from its etcd.

**Cost.** None.

**Tests.** `test_learner_that_is_removed_before_it_knows_a_peer_rejoins`, `test_paused_learner_does_not_block_another_rejoin`.

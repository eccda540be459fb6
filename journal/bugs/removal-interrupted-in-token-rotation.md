# `remove-node` could not continue after an interrupted rotation of the token

**Found by** a model that tested the operator's commands. Every repeat was refused for its token, so the cluster secret stayed the same.

**Cause.** The valid token was only in `operator.token.next`. The token's rotation reads that file, but the command's earlier requests did not.

**Fix.** `lock_current_config` saves that token if the cluster accepts it. That also covers `add-node` and `rotate certificates`.

**Tests.** `test_removal_continues_after_an_interruption_of_its_token_rotation`. `test_token_that_the_cluster_has_not_accepted_is_not_saved`
guards the fix, and passes without it.

**Cost.** One more request while that file exists. Other commands are refused until the repeat.

# A repeated `restore --revoke` did not save the revocation

**Found by** a model that tested the operator's commands. The first command was killed just after its commit, and the repeat exited with 0.
After a loss of all nodes' directories, a restore from the operator's made the device valid again.

**Cause.** A restore that was already complete returned no revocations to save.

**Fix.** The repeat saves the cluster's pages, as `revoke` does.

**Test.** `test_repeated_restore_saves_the_revocations_of_the_interrupted_one`.

**Cost.** One more request in a repeat.

# The campaign gave a removed node the current configuration

**Found by.** Seed 6130 of the campaign, which ended with `FileNotFoundError`.

**Cause.** After a cold start, the nodes advised a copy for the removed node, "unless it was removed from the cluster". The
campaign made that copy anyway, and so deleted the keys that its next check needed.

**Fix.** Only a node that the operator's directory still lists gets the copy.

**Test.** `test_removed_node_does_not_get_the_current_configuration`.

**Cost.** None: only the campaign changed.

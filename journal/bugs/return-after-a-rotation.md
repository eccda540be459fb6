# The documented return to 0.3.0 failed after `remove-node`

**Found by** a model that tested the operator's tools. The nodes and `restore` of 0.3.0 called `cluster.secret` corrupt, and advised
an older copy, which would undo the rotation.

**Cause.** The file's new flags, which [the upgrade page](../../docs/upgrades.md) did not mention. They stay: a release that ignored
them silently would let a removed node's secret open devices.

**Fix.** That page has the step that removes them.

**Cost.** A manual step in each configuration directory, and closing the overlap afterwards.

**Test.** One run of the reproduction script with that step: 0.3.0 restored its backup with the same export, and the renewed agent
trained. The keyless agent of 0.3.0 stayed locked out, as `remove-node` had said.

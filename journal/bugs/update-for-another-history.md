# An update was applied to another history's version

**Found by** a model that looked for losses. A device saved an update for version 8, and a backup with another version 8
and an open assignment was restored. The update was acknowledged.

**Cause.** The verdict compared only version numbers. The device dropped the other history's weights, but kept the update.

**Fix.** A gateway asks for a pending update only if the check-in shows the update's base version in all its shells,
whose checksums the fingerprint confirms. Otherwise it refuses the update. This also protects earlier agents.

**Cost.** An update is also refused if its device has lost a shell's file since the training. Its mass stays in the residual.

**Test.** `test_update_is_refused_by_another_history_with_the_same_version_number`.

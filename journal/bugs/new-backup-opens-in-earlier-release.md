# 0.3.0 restored a backup of 0.3.1

**Found by.** A model that tested the fixes of the operator's commands.

**Symptom.** `restore` of 0.3.0 accepted a backup of 0.3.1, also on nodes of 0.3.1, and a device that had been revoked
since was valid again. Nodes of 0.3.0 accepted it too, although the documentation says that they refuse it.

**Cause.** The file's version and its `required_release` were still those of 0.3.0. A single node also confirmed any
release, because it has no membership record.

**Fix.** Once every node runs 0.3.1, the file has version 4 and requires that release. A node confirms no release above its
own, and `restore` recognizes a single node of 0.3.0 by a missing route.

**Failed attempt.** Version 3 is one flipped bit from 1 and 2, and no checksum covers that byte.
`test_every_flipped_bit_and_every_other_length_is_refused` failed.

**Cost.** Going back to 0.3.0 needs a backup from before the upgrade, as documented. `restore` of 0.3.0 still accepts
such a backup, and any that its own `backup` wrote, without the later revocations. It says that they are lost.

**Tests.** `test_backup_that_needs_a_later_release_is_refused` and `test_single_node_refuses_a_backup_of_a_later_release`.

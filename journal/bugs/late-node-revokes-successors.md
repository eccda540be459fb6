# A node that started during a restore revoked valid devices

**Found by** a model that read the fix for [late nodes](late-node-restrictions-not-applied.md). No release has it.

**Symptom.** In a cluster that had been restored before, a device was revoked and replaced, and a backup was made. The next restore ran on nodes whose directories
lacked that revocation, and a node that had it started during the transfer. The replacement, which is valid in the backup, was then revoked. It showed on three nodes.

**Cause.** The node takes each revocation that the cluster lacks for one from after the backup, and the restore wrote the backup's own pages last. A later revocation
from a restored cluster, or from one with a replaced model, also covers the other units with its device ID.

**Fix.** The restore's first request has the backup's revocations that the cluster lacks, and stores them before the restore counts as begun.

**Cost.** None if a node's directory is current. Otherwise those pages are sent twice.

**Test.** `test_revocation_from_before_the_backup_spares_the_successor` in `tests/backup/test_late_restrictions.py`.

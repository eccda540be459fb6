# `restore` matched revocations by device number

**Found by.** A model that tested the operator's commands.

**Symptom.** A second restore admitted a revoked unit that had another number in the backup. Conversely, it revoked a
device without a factory key that had got the number and the ID of a revoked unit with one.

**Cause.** Numbers are issued again after a restore, so a number and an ID identify no enrollment. Matching by key or ID
alone would revoke the units that the operator has made valid again.

**Fix.** A backup holds the pages that its cluster had before it read the devices. Those apply only to their exact
enrollment. Any other revocation is later than the backup, and applies by factory key, or by device ID if either side has no
key (`operations/backup/revocation_history.py`). If the backup has the revoked enrollment itself, its successors stay valid:
that covers backups without pages, and a replacement during the backup.

A restore used to record each revoked device again, with the backup's enrollment ID. Other backups would take that entry
for a later revocation, and revoke a reused key. It now records only `--revoke`, and revoked devices that no entry covers.

**Cost.** One more request per backup and per restore, and about 120 bytes per revocation in the file, under keys that
earlier releases skip. A revocation that reaches the cluster only after a restore, from a node that was down, was never
applied; a restore of a later backup no longer applies it either if the unit has used its factory key since.

**Tests.** The last six of `tests/credentials/test_revocations.py`, from
`test_revoked_key_stays_revoked_under_another_device_number` on.

# A newer backup revived a device that `restore --revoke` had named

**Found by** a model that tested the operator's commands.

**Symptom.** A unit was replaced between two backups. After `restore FIRST --revoke ID` and then `restore SECOND`, it trained again.

**Cause.** The first restore recorded the old unit's key, and that the current key is unknown. The second ignored the latter record.

**Fix.** That record applies by ID to each backup that lacks it, like any other revocation without a key. Each restore writes a
distinct record, because a backup may have that of an earlier restore.

**Cost.** If the operator meant only the old unit, its replacement needs `replace-device` again. So does a later replacement
in a backup that the command of 0.3.0 wrote, which has no such records. `restore` prints the number of those devices.

**Tests.** `test_device_that_a_restore_has_named_is_revoked_in_a_newer_backup` and
`test_device_that_a_second_restore_has_named_is_revoked_in_a_newer_backup`.

# A device that is revoked between two restores is valid after the second

**Found by** a model that tested the operator's commands.

**Symptom.** A unit is replaced between two backups. After `restore OLDER`, `revoke` and `restore NEWER`, the replacement trains.

**Cause.** `revoke` records the factory key of the restored record, which is the old unit's. It reads only IDs from an inventory.
The second restore compares keys, and the replacement has another.

**Failed attempt.** In a restored cluster, `revoke` also stored `Revocation.from_device_id` in the metadata, as `restore --revoke`
does. That locked out a valid unit in two histories that work without it:

- `restore`, `revoke`, `enroll --replace-revoked`, `provision` with a new key: the row is not accepted.
- `backup OLDER`, `revoke`, `replace-device`, `backup NEWER`, `restore OLDER`, the same `revoke` again, `restore NEWER`: the
  replacement is revoked. An ID does not say which unit is meant.

**Not tried.** `revoke --inventory` could record each row's `factory_key`. That needs a new request field, because a record that
is only in the operator's directory is absent from later backups, and would revoke a reused key at every restore. It would not
help `--device`. A narrower form of the attempt, only for a device that is still valid and with a record that `provision`
ignores, would still revoke the replacement if the operator meant the old unit.

**Fix.** The narrower form, with the epoch in the record: see [unit identity](../unit-identity.md#revocations).

**Test.** `test_revoked_device_stays_revoked_in_a_newer_backup`.

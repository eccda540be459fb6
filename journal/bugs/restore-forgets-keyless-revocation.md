# A restore lost the revocation of a later device from `enroll`

**Found by.** A model that read the fixes of the operator's commands.

**Symptom.** A device was enrolled and revoked after the backup. After the restore, `enroll` needed no `--replace-revoked`,
and `provision` registered the revoked unit's factory key without a notice.

**Cause.** `provision` matched the recorded revocations only by key, and `enroll` did not read them.

**Fix.** Both match by ID if a key is missing. Such an ID without a record gets a revoked one, and its row's key is revoked too.

**Cost.** `enroll` makes one more request, and fails for a corrupt file in `revocations/`. A later replacement of that device
must be repeated before its row is provisioned; otherwise its key needs `replace-device`. The API had
[the same bug](api-ignores-recorded-revocations.md).

**Test.** `test_revoked_device_without_a_key_that_the_backup_lacks_stays_revoked`.

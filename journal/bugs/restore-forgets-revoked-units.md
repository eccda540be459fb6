# A restore lost the record of a unit that was provisioned and revoked after the backup

**Found by.** A model that tested the fixes of the operator's commands.

**Symptom.** After the restore, a row that gave the revoked key to an existing device ID was accepted without a notice,
and the revoked unit got a credential. Repeating `provision` and `replace-device`, as the documentation says, failed with
"is not enrolled". That had worked in 0.3.0.

**Cause.** `provision` compared the recorded revocations only with rows of the same ID, and left other IDs to the device
records, which the restore had lost. It skipped the revoked row, so `replace-device` found no ID and site.

**Fix.** A request names each of its keys that any recorded revocation has. The row of a revoked unit without a record
creates that record, as revoked.

**Cost.** None measured.

**Tests.** `test_key_that_was_revoked_after_the_backup_is_revoked_for_every_id` and
`test_replacement_of_a_unit_from_after_the_backup_can_be_repeated`.

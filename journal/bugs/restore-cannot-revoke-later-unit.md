# `restore` could not revoke a unit that was provisioned after the backup

**Found by.** A model that tested the operator's commands.

**Symptom.** `--revoke` and `--revoke-inventory` refused the ID, and said that it "needs no revocation". The repeated
`provision` of the procedure then admitted the stolen unit with its factory key.

**Cause.** The advice holds only for a device from `enroll`, and a revocation needed a record in the backup.

**Fix.** `--revoke-inventory` records the `factory_key` of each row as revoked, and then accepts an ID that the backup
lacks. The error names that option. An unknown ID without a key is still refused, because it may be a typing error.

**Cost.** None.

**Test.** `test_restore_revokes_a_later_unit_by_its_factory_key`.

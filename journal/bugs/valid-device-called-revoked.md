# `provision` called a valid replacement revoked

**Found by.** A model that checked 0.3.1.

**Symptom.** After `revoke` or `restore --revoke`, and then `enroll --replace-revoked`, `provision` printed "Revoked devices
skipped" for the row of that ID, although the device was valid.

**Cause.** The row is rightly skipped, because its key is or may be the revoked unit's. The command counted every skipped row as a
revoked device.

**Fix.** It reads the state of each skipped device, and counts the valid ones in a line of their own, with the reason.
`enroll` skips only revoked devices.

**Cost.** One request per 1,000 skipped rows.

**Test.** `test_skipped_row_of_a_valid_replacement_is_not_called_a_revoked_device`.

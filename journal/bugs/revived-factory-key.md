# A repeated `provision` revived a revoked key

**Found by.** A model that tested access.

**Symptom.** After `revoke` and `enroll --replace-revoked`, the unchanged inventory gave the stolen unit's key to its
replacement. The stolen unit then took over that identity.

**Cause.** A row added its key to any device without one, and revoked holders of the key were ignored.

**Fix.** Such a row is skipped. Only `replace-device` or a new device ID reuses a revoked key, and the command says so.

**Cost.** Giving a repaired unit's key to an enrolled ID needs `replace-device`.

**Test.** `test_only_a_new_id_or_replace_device_revives_a_key`.

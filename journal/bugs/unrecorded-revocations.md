# Two revocations were not recorded

**Found by** a model that read the fixes of the revocations. Both were then reproduced.

**Symptoms and causes.** `restore --revoke` saved its revocations only in its own directory, so a second restore from
another one admitted the device. `provision` skipped the row of a device that was revoked without a factory key, and
forgot the row's key: after `enroll --replace-revoked`, the same inventory gave the revoked unit its replacement's identity.

**Fix.** The last request of a restore stores the pages, which the nodes save. The skipped row's key gets a page too.
Storing the pages with each batch of records failed a test: an interrupted `restore --revoke` then bound a later restore.

**Cost.** A new unit's key that was provisioned for such a revoked ID needs `replace-device`.

**Tests.** `test_revocation_by_a_restore_reaches_the_nodes_directories`,
`test_first_key_of_a_device_that_is_already_revoked_is_revoked`.

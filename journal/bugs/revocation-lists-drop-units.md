# Revocation lists dropped units

**Found by** a model that tested the operator's tools.

**Symptom.** `restore` exited with 0, and a unit that `--revoke-inventory` had named trained afterwards.

**Cause.** A repeated option replaced the earlier file, also in `revoke`, `quarantine` and `release`. And the keys were stored
by device ID, so the row of a replacement hid that of the unit before it.

**Fix.** These options are repeatable, and every pair of ID and key is revoked. It costs nothing.

**Tests.** `test_restore_revokes_every_key_of_every_inventory`, `test_revoke_reads_every_inventory`.

`enroll` and `provision` also read only the last file. They now refuse a second one
(`test_second_inventory_is_refused_where_only_one_is_read`).

A key that is newer than the backup has [its own file](restore-misses-newer-factory-key.md).

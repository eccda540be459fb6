# A delayed backup request let an update apply twice

**Found by** a model that tested the operator's tools.

**Symptom.** A copy of a backup's first request arrived after the device records were read. A device lost the acknowledgement of an added model's update. After
the restore, the cluster refused that update, which it had applied, and the device sent its mass again.

**Cause.** The request overwrote each hold, with the version from which the backup adds receipts. Only the default model's was safe, because the client keeps it.

**Fix.** One transaction creates the holds of all models, unless one has published a version meanwhile. A request that finds the default model's hold changes nothing. So a model that
is added later still gets all its receipts. If the holds have expired and a copy has replaced them, the client's version differs, and the backup fails.

**Also.** `remove-model` deletes a model's holds. A backup that still needed its blobs got 503 until the command's timeout, and now fails at once with the cause.
Keeping the blobs was rejected: a killed backup of a paused cluster would keep a removed model for ever.

**Cost.** The first request is repeated inside the node after a concurrent publication. It no longer scans the version records.

**Tests.** `tests/backup/test_repeated_requests.py`, and `test_removal_during_a_backup_fails_it_with_the_cause` in `tests/models/test_inactive_state.py`.

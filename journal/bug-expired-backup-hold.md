# An expired hold was reported as an outage

**Found by** a model that tested backups.

**Symptom.** A backup that stalled for over 64 versions before a request for blobs ended with "no node answered".

**Cause.** The request renewed the expired hold, and the deleted blob gave 503.

**Fix.** An expired hold is not renewed, and the error names the cause and the remedy.

**Cost.** Such a backup also fails if its remaining blobs happen to exist.

**Test.** `test_hold_of_an_abandoned_backup_expires`.

# An expired hold was reported as an outage

**Found by** a model that tested backups.

**Symptom.** A backup that stalled for over 64 versions before a request for blobs ended with "no node answered".

**Cause.** The request renewed the expired hold, and the deleted blob gave 503.

**Fix.** An expired hold is not renewed. If a blob is then unavailable, the error names the cause and the remedy.

**Failed attempt.** Refusing every request after the expiry also failed backups that needed only retained versions.

**Cost.** After the expiry, a blob that is only briefly unavailable ends the backup too.

**Tests.** `test_hold_of_an_abandoned_backup_expires`, `test_backup_outlasts_its_hold_if_it_needs_only_retained_versions`.

# A backup from an outdated directory ended the request for one

**Found by.** A model that read the operator's commands.

**Symptom.** After `rotate cluster-secret` in another directory, a backup from the one with `authority_keys/` cleared
`SparsefedBackupNeeded`. Without the nodes' directories, that one cannot restore the file.

**Cause.** The command never compared its directory with the backup.

**Fix.** If a directory with `authority_keys/` lacks a rotation of the secret or the certificates, the command writes the
file, says so, and leaves the alert on. It cannot update the directory, because no route returns the secret.

**Cost.** None.

**Test.** `tests/backup/test_outdated_directory.py`.

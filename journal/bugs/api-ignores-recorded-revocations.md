# After a restore, the API enrolled a revoked device that the backup lacked

**Found by** a model that fixed the same bug in the commands.

**Symptom.** A device was enrolled and revoked after the backup. After the restore, `POST /v1/devices/enroll` gave its ID a new
secret without `replace_revoked`. A row with the revoked factory key, as `provision` of 0.3.0 sends it, made that key valid again.

**Cause.** The node read only the device records, and relied on the client to name the recorded revocations.

**Fix.** The node applies the pages in its metadata to every request, with `EnrollmentRequest.add_revocations`. The commands
still send theirs, because the operator's directory can have a page that the cluster lacks.

**Cost.** A node that enrolls keeps an index of all revocations in memory. It reads all pages again at its first enrollment after a
revocation or a new epoch. A client of the API needs `replace_revoked` for such an ID, as it does without a restore.

**Tests.** The three `test_api_` tests in `tests/credentials/test_revocations.py`.

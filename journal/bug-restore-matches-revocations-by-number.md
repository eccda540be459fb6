# `restore` matches revocations by device number

**Found by.** A model that tested the operator's commands.

**Symptom.** A second restore admits a revoked unit that has another number in the backup. Conversely, it revokes a
device without a factory key that has got the number and the ID of a revoked unit with one.

**Cause.** Numbers are issued again after a restore, so a number and an ID identify no enrollment.

**Fix.** Open, and not attempted. Matching by key alone would revoke a key that `replace-device` has made valid again. A
backup could list the pages that its cluster knew, so that only other pages apply, by key digest or enrollment ID.

**Test.** The two expected failures in `tests/credentials/test_revocations.py`.

# `restore` admitted devices that were revoked after the backup

**Found by.** A model that compared the documents with the promises.

**Symptom.** Unless the operator remembered `--revoke`, the device trained again. Repeating `provision`, as the procedure
says, also registered the revoked keys of later devices.

**Cause.** Revocations were only in the metadata, which a restore replaces.

**Fix.** The revoking transaction also writes an immutable page. Nodes and commands save the pages in `revocations/`, and
a starting node stores those that the metadata lacks. `restore` and `provision` read both places. One file for all
revocations was rejected, because nodes and commands can share a directory, and would lose each other's writes.

**Cost.** A file for each revoking transaction, and one scan of all devices after the upgrade. Matching by device number was
[a further bug](restore-matches-revocations-by-number.md).

**Test.** `tests/credentials/test_revocations.py`.

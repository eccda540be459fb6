# The replacement of an erased device between two restores left a credential valid

**Found by** a model that tested the fix for replacements between restores. It was a known issue.

**Symptom.** After `restore OLDER`, `enroll --replace-revoked` of an erased ID and `restore NEWER`, the unit that the newer backup has under the ID was still valid.
A revoked ID that the older backup lacks had the same bug.

**Cause.** The command recorded the ID with its epoch only if it found the revoked record, and neither ID has one.

**Fix.** Without a record, it takes the recorded revocation of the ID or of its pseudonym, and records that with the epoch. No page names an erased ID.

**Cost.** One entry for each such replacement. Each node's index keeps one revocation for each revoked ID in memory.

**Test.** `test_replacement_without_a_record_revokes_the_unit_of_a_newer_backup`.

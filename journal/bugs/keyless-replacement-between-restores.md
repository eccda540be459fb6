# A replacement between two restores left the replaced credential valid

**Found by.** A model that tested the operator's commands. It was a known issue.

**Symptom.** After `restore OLDER`, `enroll --replace-revoked` and `restore NEWER`, the unit that the newer backup has under the ID was still valid.

**Cause.** The command recorded nothing, because without a factory key it cannot be told from the repeat of an earlier one.

**Fix.** It records the ID with its epoch, like `revoke`. Even a repeat issues another secret, so the operator has replaced the newer backup's credential in both cases.

**Cost.** An operator who repeats the command, does not install its files and then restores the newer backup must run it once more.

**Test.** `test_replacement_without_a_key_revokes_the_unit_of_a_newer_backup`.

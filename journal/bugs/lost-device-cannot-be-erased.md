# A device that a restore had lost could not be erased

**Found by.** A model that tested the [restrictions](../restrictions.md).

**Symptom.** A device was enrolled with sharing `none`, or moved, after a backup that lacks it. After the restore, `revoke --erase` answered "is not enrolled",
but `revocations/` and every later backup had its ID and its site.

**Cause.** Its placement outlasts the restore, and an erasure accepted only an ID with a record or a revocation.

**Fix.** A placement suffices. The erasure also revokes the pseudonym, so that the restore of a newer backup erases the device again.

**Cost.** One more read of the pages for an ID without a record.

**Test.** `test_erasure_deletes_the_placement_of_a_device_that_a_restore_has_lost`.

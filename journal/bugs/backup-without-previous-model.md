# A backup from a rolling upgrade could not be restored

**Found by.** A model that tested the operator's tools.

**Symptom.** After `replace-model` with one node of 0.2.0 left, `restore` refused the backup for a missing blob.

**Cause.** The leader kept the replaced model for an undo, in a pointer that 0.2.0 neither backs up nor repairs.

**Fix.** It is kept only once no node has 0.2.0. Such a backup now restores without it, and says so.

**Cost.** A replacement in such a cluster cannot be undone.

**Test.** `test_backup_of_0_2_without_the_previous_model_restores_without_an_undo`.

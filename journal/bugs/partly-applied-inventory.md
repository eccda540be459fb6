# A refused inventory was partly applied

**Found by.** A model that tested access.

**Symptom.** `enroll` and `provision` failed at one row, after they had moved thousands of devices to another site.

**Cause.** Only a node checks tiers and keys, and each batch was committed before the next was checked.

**Fix.** If there are several batches and the cluster has devices, all are first sent as a dry run.

**Cost.** Such an inventory is sent twice.

**Test.** `test_refused_row_of_a_later_batch_changes_nothing`.

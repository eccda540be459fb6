# A model with other columns erased the stored values of the old ones

**Found by.** A model that tested the device.

**Symptom.** After `replace-model --target-column` and `--undo`, 48 of 8,000 stored values remained.

**Cause.** Loading kept only the current model's columns, and the next write replaced the file with them.

**Fix.** The log keeps every column that still has a value, and rows are merged by column, so a newer row without a
column does not hide the older value. Rows that arrive under the other model lack the columns that it does not read.

**Cost.** 4 bytes of flash and memory per row and retired column, for up to 28 days.

**Test.** `test_columns_of_a_replaced_model_return_with_it`.

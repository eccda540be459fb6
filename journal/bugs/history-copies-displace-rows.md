# A model with a new column displaced stored rows

**Found by** a model that reviewed the device. With a logger that drifted by 0.02 s a row, a start with one more column left
6,952 of 7,999 stored values. The file no longer had the lost ones.

**Cause.** Every row of the file was stored again, on a grid with another phase. A compaction merged only equal timestamps, so
both copies counted toward the limit of 12,096 rows.

**Fix.** A compaction merges a stored row into the new one of its grid row, if the file has the stored rows' interval.

**Cost.** The timestamp of such a row moves by up to half an interval.

**Test.** `test_new_column_on_a_shifted_grid_displaces_no_older_rows`.

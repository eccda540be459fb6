# A short file with a state column was refused as several series

**Found by.** A model that tested the fix in `undetected-series.md`.

**Symptom.** Of 400 files with a random two-valued state, 32 with 8 rows were refused, 13 with 12, 4 with 16 and 1 with 24.

**Cause.** A short file needs fewer matching rows, and evidence against two series did not count.

**Fix.** The lower count does not apply if all rows lie on one grid and a label has two adjacent rows, which interleaved
series cannot have. Those refusals fell to 7, 0, 0 and 0. Of 1,600 short files with two series, as many are found as before.

**What stays.** A state that alternates in every row gives the same file as two series, so no rule can tell them apart.
The error now names both readings and their remedies.

**Test.** `test_short_file_with_a_changing_state_is_one_series`.

**Cost.** None in the 1,600 files with two series.

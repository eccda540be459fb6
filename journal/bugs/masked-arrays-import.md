# A clock step or faulty rows imported `numpy.ma`

**Found by** a model that fixed the follower, by recording the callers of `numpy.ma` during the tests.

**Symptom.** The agent imported that module at a backward clock step, with an empty file, with a backlog of rows, and when it cleaned a
counter or another unit. The import costs about 1 MB (`replaced-file-memory.md`). With its largest model, 10 columns and a replaced
file, the smallest tier already peaked at 64.0 MB without it.

**Cause.** `np.median` and `np.unique` import it, and so do `np.setdiff1d` and, for some sizes, `np.isin`.

**Fix.** Those callers use `compute_median`, a comparison, or an argument that avoids `np.unique`. The results are equal.

**Cost.** None known. The peak with such files was not measured.

**Tests.** `tests/access_point/test_imported_modules.py`.

# A replaced telemetry file exceeded the memory limit

**Found by** a model that tested the device. A firmware that replaced its 28 days of 10 columns at each row took the 128
MB tier to 73.4 MB, against 62.8 MB with appended rows.

**Cause.** Each reread added all rows to the parser again, up to 50,000. Copies were dropped only from a temporary
array.

**Fix.** Above 500 copies, the parser loses them too. That happens after the repeated hour of daylight saving time is
resolved: before that, equal rows of its two passes look like copies. A file with several series, which is a fault,
keeps its copies.

**Test.** `test_memory_does_not_grow_with_each_replacement_of_the_file`.

**Second cause.** With 16,250,000 parameters and 8,064 rows of 10 columns, a model that tested the fix measured 64.9 MB, against
62.8 MB with appended rows. The resident memory was higher between polls too: joining the two versions called `np.isin`, which
imports `numpy.ma`. With a binary search instead, three runs peaked at 63.4 to 63.9 MB, against 64.5 to 64.9. Test:
`test_replaced_file_does_not_import_masked_arrays`.

**Failed attempts.** Keeping each version in its own array lowered the traced peak of a poll, but not the process's. Neither did
trimming the heap after each poll, and reading 16 KiB at a time gained at most 0.3 MB. An expected failure had limited the traced
peak to 0.7 MB above that of an append, as a proxy for 64 MB. It was removed: the difference is still 1.1 MB.

**Cost.** None known. The time of a poll was not measured.

**Open.** A model that checked the limit again found it still exceeded. Peak RSS in MB of `experiments.device.peak_memory
--replace-file --replacement-count 2`, on Debian 12 with Python 3.11, NumPy 2.4 and cached bytecode. 26 MB of each are library pages.

| Variant | 28 days in the file | 60 days |
|---|---|---|
| 2 columns | 61.8 | 62.7 |
| 5 columns | 62.9 | |
| 10 columns | 63.9 to 64.5, in 6 runs | 65.8 |
| Tried: a quarter fewer rows in each fit, which changes the forecasts | 63.3, 63.4 | 63.8, 64.2 |
| Tried: no `bz2` and `lzma`, which `shutil` imports | 63.6 | |
| Tried: `M_MMAP_THRESHOLD` of 20 KiB | 63.8, 64.2 | |
| Tried: `PYTHONMALLOC=malloc` | 64.2, 64.9 | |

Without cached bytecode and model replacements, 60 days took 65.2 to 66.8 MB in 5 runs. The highest peak is in
`_discard_expired_samples`, in a poll during training, but training and forecasts alone also exceed 64 MB then. No attempt sufficed
alone, and combinations were not measured. Appending to 180 days of 10 columns took 63.5 to 63.9 MB.
The test of this case was expected to fail ([later figures](../device-memory-and-flash.md#the-peak-with-the-row-log-and-format-4)). Its mark was not strict, and the test of
`bench device` (62.1 to 62.4 MB) keeps its limit of 64 MiB, because installations have had from 23 to 32 MB of library pages.

**No margin.** With 10 columns and a replaced file of 30 days, three later runs peaked at 64.4 to 64.5 MB, and three others at 63.5 to 63.7 MB, with 0.4 MB fewer
library pages (0.3.0: 78.5 MB). The peak is the assembly of the cold-start inputs in training. An `mmap` threshold of 32 or 16 KiB gave 63.2 to
64.2 MB in nine runs, and was not kept.

Three later runs of that test's command peaked at 63.0, 63.7 and 65.1 MB, and at 62.2 to 63.3 MB with appended rows, so a strict mark would fail by chance.

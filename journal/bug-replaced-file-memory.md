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
peak to 0.7 MB above that of an append, as a proxy for 64 MB. It was removed: the difference is still 1.1 MB, and the process fits.

**Cost.** None known. The time of a poll was not measured.

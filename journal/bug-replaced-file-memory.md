# A replaced telemetry file exceeded the memory limit

**Found by** a model that tested the device. A firmware that replaced its 28 days of 10 columns at each row took the 128
MB tier to 73.4 MB, against 62.8 MB with appended rows.

**Cause.** Each reread added all rows to the parser again, up to 50,000. Copies were dropped only from a temporary
array.

**Fix.** Above 500 copies, the parser loses them too. That happens after the repeated hour of daylight saving time is
resolved: before that, equal rows of its two passes look like copies. A file with several series, which is a fault,
keeps its copies.

**Test.** `test_memory_does_not_grow_with_each_replacement_of_the_file`.

**What stays.** With 16,250,000 parameters and 8,064 rows of 10 columns, a model that tested the fix measured 64.9 MB, against
62.8 MB with appended rows and 73.3 MB in 0.3.0. That is above 64 MB and below 64 MiB. Keeping each version in its own
array lowered the traced peak of a poll from 5.4 to 4.3 MB, but not the process's.
`test_replacement_fits_the_spare_memory_of_the_smallest_tier` is expected to fail.

**Cost.** None known. The time of a poll was not measured.

# The agent dropped the newest rows of long concatenated exports

Found by a model that tested the fix in `smallest-tier-memory.md`. With 50 days of rows followed by the 70 days before
them, the follower's telemetry ended 50 days early. Release 0.3.0 sorted that file.

**Cause.** The follower freed expired rows while it read. The newer export then no longer continued the older one, so its
dates looked wrong.

**Fix.** The first and last row of each export stay while the file is read, and while the kept rows have a long step back.

**Second case.** A model that reviewed this fix shuffled 3 to 12 exports. Two exports with a gap between them form one
increasing run, so the rows that a later export continues were still freed. The rows on both sides of a gap now stay during
the read, and the neighbors in time of each first and last row stay with it.

**Cost.** Up to four rows for each export, and two for each gap during the read.

**Third case.** Of 120 files of 3 to 12 shuffled exports, 10 were still misread, 7 of them by the reader too. A run of
several exports counted as continued only at its two ends. It now also does at each of its gaps. Splitting runs only where
they cross the ordered rows left 1 of the 120. Of 500 files, one then had right rows but a false `wrong_dates`, so the
boundaries now stay while the kept rows have any step back.

**Tests.** `test_exports_in_any_order_are_sorted`, `test_long_exports_that_are_concatenated_newest_first_are_sorted`,
`test_long_exports_that_fill_a_gap_between_earlier_ones_are_sorted`.

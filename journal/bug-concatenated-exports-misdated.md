# The agent dropped the newest rows of long concatenated exports

Found by a model that tested the fix in `bug-smallest-tier-memory.md`. With 50 days of rows followed by the 70 days before
them, the follower's telemetry ended 50 days early. Release 0.3.0 sorted that file.

**Cause.** The follower freed expired rows while it read. The newer export then no longer continued the older one, so its
dates looked wrong.

**Fix.** The first and last row of each export stay while the file is read, and while the kept rows have a long step back.

**Cost.** Two rows for each export.

**Test.** `test_long_exports_that_are_concatenated_newest_first_are_sorted`.

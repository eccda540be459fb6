# Partial averages replaced stored rows

**Found by** a model that tested devices: with a sample every 10 s and `--interval-seconds 300`, 7 of 72 stored rows became 0.78 to
1.32 times their average. 0.3.0 does the same.

**Cause.** The follower keeps 50,000 samples, and cut them inside a row. The history took that row's new value for a revision.

**Fix.** After such a cut, the follower omits its oldest row if rows have several samples. The history still has that row. The cut
at 28 days needs no change, because the history ends there too.

**Cost.** None measured.

**Test.** `test_no_row_is_the_average_of_only_its_newer_samples`.

# Open findings whose fixes are not verified

Models that tested the core, the device and access found these. Each has a test that is marked as expected to fail.

| Bug | Cause | Fix that was tried |
|---|---|---|
| A deleted SQLite log | SQLite commits to an unlinked file without an error | Compare the inodes after each commit, make a checkpoint, and exit. Its tests passed |
| A remnant of 45% trains | A round with its quorum starts no scan | Scan below half of the cohort. A real run then waited, but the test still had one version |
| A failed start never exits | The exit waits for a schedule that cannot be saved | Exit if the contact is impossible. Its test passed |
| A busy device keeps its guard | Only an idle host refits | Refit the guard while busy. The RMSE fell from 4.13 to 3.11 |
| A replaced file takes 73 MB | The follower keeps the rows of every reread | Drop the duplicates. The peak fell to 63.0 MB |
| A job of 200 is forecast as 542 | The job's size is only a lower bound | An upper bound too. It gave 198 to 202; the gains were not measured again |
| Small budgets are exceeded | Three retransmitted segments exceed the slack | Shorter segments held 9,230 bytes over IPv4 (8,869), but not over IPv6 (10,132) |
| A restore refuses a newer renewal key | The backup has the earlier key's digest | None |

# A single node never started again after a kill and a power loss

**Found by** a model that read the storage code of 0.3.0, and reproduced by another.

**Symptom.** `metadata.sqlite ends at revision 31, but revision 32 was committed`, although every file was intact.

**Cause.** A kill between SQLite's write of a commit and its `fsync` left the commit in the page cache. The next start
read it there and stored its revision durably. A power loss then dropped the commit.

**Fix.** `record_recovered_revision` syncs the log and its directory first, also in a migration.

**Cost.** Two syncs after a crash.

**Test.** `test_recovered_commit_is_made_durable_before_it_is_recorded`.

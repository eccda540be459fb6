# A single node accepted an old `metadata.sqlite` beside the current log

**Found by** a model that tested storage of 0.3.0.

**Symptom.** After the database file alone was put back, the node was ready and a revoked device was valid again.

**Cause.** The only check of age was the revision counter, whose page every commit writes to the log. Pages that only a
lost checkpoint had were equally old in both tables.

**Fix.** The counter's row also holds the sum of a 32-bit hash of every key and its revision. Each commit adjusts it,
and the start and each scrub recompute it. Unlike a generation number in the database file, this also detects a file
that was copied in the middle of a checkpoint. The migration keeps a sum that the log already has.

**Cost.** Schema version 4. Two more statements per commit, and one more scan of the keys per start and scrub. A file
that was already old before the upgrade stays undetected.

**Tests.** `test_old_database_file_with_the_current_log_is_noticed`,
`test_migration_does_not_accept_an_old_database_file_with_a_later_log`.

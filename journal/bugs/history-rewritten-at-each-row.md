# After a change to a longer interval, each row rewrote the history

**Found by.** A model that tested the fix for a truncated history, which had introduced this bug.

**Symptom.** With 12,000 stored 1-minute rows and `--interval-seconds 180`, each new sample rewrote all 192 kB of `history`.

**Cause.** Of the stored rows that share a grid row, the last one counts. A compaction moved each averaged row to the
index of the older row with its timestamp. A later 1-minute row then hid it, so it seemed to be unsaved again.

**Fix.** A merged row keeps the index of the newest row with its timestamp.

**Cost.** None.

**Test.** `test_rows_of_a_longer_interval_are_written_once`.

# A logger that slows down twice each night changes the grid

**Found by** a model that tested [the fix of a second change of the interval](bug-second-interval-change.md), which caused it.

**Symptom.** With 300, 600 and 1,800 s each day, an agent forecast five rows 90 minutes ahead instead of 15, and skipped one. 0.3.0 did not.

**Cause.** A run with two long intervals counts only at the file's end, so the earlier nights do not show that the logger is idle.

**Open.** Counting the earlier runs has not been tried. The fix stays, because the old bug lost all later rows.

**Test.** `test_logger_that_slows_down_twice_each_night_keeps_its_interval` is expected to fail.

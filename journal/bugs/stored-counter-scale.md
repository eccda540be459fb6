# A counter's stored increases kept the scale of an earlier interval

**Found by.** A model that tested the fix for a changed interval.

**Symptom.** After a change from 1 to 5 minutes and a reboot that emptied the file, a daily job of 2,030,000 was forecast
at 402,249.

**Cause.** `history` held increases per interval, without that interval.

**Fix.** The file's record names one interval. Increases are scaled to it when they are stored, and from it when they are
read. For a file of 0.3.0, it is the interval of the newest rows.

**Cost.** A new optional field, and one rewrite of `history` on a device with counters. Increases that 0.3.0 stored before
an earlier change keep their scale until they expire.

**Test.** `test_stored_increases_of_a_counter_follow_a_new_interval`.

# Two similar intervals were read as their mean

**Found by.** A model that reviewed the fixes of the telemetry reader.

**Symptom.** 200 rows 10 minutes apart and then 50 rows 15 minutes apart were read on a grid of 660 s, without a note.

**Cause.** Every gap within 50% of the interval counted as jitter.

**Fix.** Jitter does not give 12 consecutive gaps within 5% of each other. If two such blocks differ by over 15%, the
newer interval applies, and a note names both.

**Cost.** A change to a shorter interval leaves gaps among the earlier rows. Smaller changes, and those of a logger with
more jitter, are still averaged.

**Test.** `test_change_to_a_similar_interval_is_followed`.

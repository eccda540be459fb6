# A shift by half an interval made the stored rows unusable

**Found by.** A model that tested the forecasts.

**Symptom.** After a reboot with rows 150 s off the stored ones, every forecast came from persistence.

**Cause.** The history and the surge counter rounded halves to even, so every other grid row was empty.

**Fix.** One function, `round_to_rows`, now serves the reader, the history, the stream and the counter.

**Cost.** None.

**Test.** `test_rows_that_are_half_an_interval_off_stay_consecutive`.

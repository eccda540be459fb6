# A revised row was forecast and counted again

**Found by.** A model that reviewed the fixes of the forecasts. 0.3.0 did not have this bug.

**Symptom.** Each version of a replaced file added a row and revised the one 30 minutes earlier. The agent printed a line
for both, and `status` counted 34 rows instead of 18.

**Cause.** The follower reported every revised row as new.

**Fix.** A revised row is new only if it was the last one or had no target. The history still takes each revised value.

**Cost.** A revision of an earlier row affects the forecasts only from the next line on.

**Test.** `test_revised_earlier_row_is_neither_forecast_nor_counted_again`.

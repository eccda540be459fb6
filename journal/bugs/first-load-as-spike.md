# An idle device's first load was a spike

**Found by.** A model that tested the forecasts.

**Symptom.** After an hour of zeros and a day without rows, two rows with a load got no line, and `fault spike`.

**Cause.** `_is_dense` counted missing values as nonzero.

**Fix.** It counts among the observed values.

**Cost.** None.

**Test.** `test_first_load_after_idle_rows_and_an_outage_is_forecast`.

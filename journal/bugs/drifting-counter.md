# A drifting logger's counter lost forecasts

**Found by.** A model that tested the device.

**Symptom.** With a counter that is read every 305 s on a 300 s grid, 8 of 500 samples got no forecast.

**Cause.** The drift skips a grid row now and then. That counted as a missing sample, which makes the next increase unknown.

**Fix.** Samples less than 1.5 intervals apart are consecutive. The increase is scaled to the interval, as before.

**Cost.** None.

**Test.** `test_counter_of_a_drifting_logger_has_a_forecast_for_each_row`.

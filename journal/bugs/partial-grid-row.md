# A grid row was forecast and scored from its first sample

**Found by.** A model that tested the forecasts.

**Symptom.** With `--interval-seconds 300` on one-minute samples, four correct flags were counted as false alarms.

**Cause.** The newest grid row was forecast once, and used as an outcome at once.

**Fix.** A row is forecast again when a sample changes it, and is an outcome only once a later row exists. Waiting for
the whole row before the first line was rejected, because it delays the flag by up to an interval.

**Cost.** Up to one line per sample. Counts lag by one row.

**Test.** `test_partial_row_is_forecast_again_and_scored_once_it_is_complete`.

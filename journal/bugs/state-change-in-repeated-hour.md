# A column that changes in the repeated hour ended all forecasts

**Found by** a model that tested devices: with local times and a column that goes from `CEST` to `CET`, an agent printed nothing for
596 rows, also in 0.3.0.

**Cause.** Series were detected before the second pass of the hour got its times, so both passes looked concurrent.

**Fix.** The detection uses the resolved times.

**Cost.** A file with local times resolves them twice.

**Test.** `test_state_may_change_in_the_repeated_hour`.

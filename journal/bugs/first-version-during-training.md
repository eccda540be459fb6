# The first version's forecasts could use the fits from before it

**Found by.** A model that fixed the device agent, from a test that failed in 3 of 8 runs under load.

**Symptom.** Lines with `model_version` 1 had the source `regression`.

**Cause.** The host polls at most twice a second, so training could start before it had seen the version. A forecast during
training refits nothing, to save memory.

**Fix.** The poll that first sees a usable model is never skipped. The test then passed 16 of 16 such runs.

**Cost.** None.

**Test.** `test_first_version_is_fitted_by_the_poll_before_its_training`.

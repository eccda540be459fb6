# `is_trained` was true for random weights

**Found by.** A model that tested the Python API.

**Symptom.** After a seeded `replace-model`, it became true without any update.

**Cause.** It tested the version's number, and a replacement or a rollback publishes version 0 under a later one.

**Fix.** It tests whether a weight of the active slice has moved. The PyTorch example forecasts only then.

**Failed attempt.** With that test in the built-in forecaster too, its first versions lost the source `model`. Its version 0
forecasts like the regression, so it keeps the earlier test as `is_usable`.

**Cost.** None.

**Test.** `test_replacement_with_seeded_weights_is_not_trained`.

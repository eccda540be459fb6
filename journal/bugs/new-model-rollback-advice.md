# A new model was told to roll back

Found by a model that tested forecasts. A pilot of 20 healthy agents turned critical after 9 minutes, with the advice
`rollback 0`.

**Cause.** The untrained network is the mean of persistence and the regression, so it loses to the regression wherever
persistence is poor. The alert judged it from version 1 on.

**Fix.** Until a version has been good, the first 100 versions after a start, a replacement or `rollback 0` raise the
alert only if they are worse than an untrained forecaster can be (`bad-new-model-unreported.md`). Otherwise `status`
has a notice.

**Cost.** A forecaster that stays between persistence and the regression raises this alert 100 versions later.
The reported pilots cleared by version 19; 100 is a margin, not a measurement.

**Tests.** `test_untrained_model_is_not_advised_to_roll_back`, `test_model_that_never_becomes_good_raises_the_alert`.

**Failed attempt.** The first fix took a last good version of 0 for none, and so missed a model that was good at version
0 and then became bad. `ModelHealth.good_untrained_version` now tells them apart.

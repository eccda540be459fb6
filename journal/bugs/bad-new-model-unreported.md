# A model that was bad from its start raised no alert

Found by a model that tested the fix in `new-model-rollback-advice.md`. Six agents reported twice their regression's
error for 18 versions, and `status` had no alert.

**Cause.** That fix suppressed every alert in a model's first 100 versions. After `rollback 0`, its notice was missing too.

**Fix.** An untrained forecaster is a mix of persistence and the regression, so its error is at most the larger of theirs.
A report that is worse than both counts from the first version on, as does every report on an own model.
The notice follows the same start as the alert.

**Failed attempt.** The mean of the two errors is too low a bound. With hourly rows the untrained model is persistence,
and a healthy pilot reported 95% of persistence's error and 120% of the regression's.

**Cost.** An own model that learns from random weights raises the alert until it beats the regressions, as in 0.3.0.

**Tests.** `test_model_that_is_bad_from_its_start_raises_the_alert`. `test_health_names_the_rollback_of_a_bad_model` and
`test_reports_about_a_replaced_model_raise_no_alert` are again those of 0.3.0.

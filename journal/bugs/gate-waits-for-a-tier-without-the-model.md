# The gate waited for a tier that could never score

**Found by** a model that tested the fix of [a pass without evidence](candidate-passes-without-evidence.md).

**Symptom.** After `replace-model`, the 128 MB tier kept the old model. A rollout stayed at "6 of 11 sampled devices". Since the timeout passes nothing
without every tier, the gate would hold one version for 7 days, open for a day, and repeat that.

**Cause.** A device was expected if it had ever sent an error report. That report outlasts a replacement, also by a model that the device refuses or that
excludes its tier. A device in the control group without a version sends reports too, but gets no candidate.

**Fix.** These three kinds of device cannot compare. A refusal counts only with a report from before the replacement, so an outage after a restore excludes nobody.
A device whose telemetry has stopped is still expected, because that can be an outage.

**Cost.** They no longer count towards the 200 or 10 devices that turn the gate on. A new control share applies from each device's next error report, within 6 hours.

**Tests.** `test_tier_that_does_not_run_the_model_is_not_expected`, `test_control_group_without_a_version_is_not_expected`.

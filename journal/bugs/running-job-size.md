# A running job was forecast far above its size

**Found by** a model that tested the device. From the first row of a daily job of 200, the forecast was 506 after two
runs, and 372 after four.

**Cause.** The regression extrapolates the rise on the log scale, and the schedule was only a lower bound.

**Fix.** If a reliable job is due, the forecast is at most the highest recent run or the origin's load. Both cases now
give 202. No constant was added or tuned.

**Failed attempt.** The first limit applied only if the origin had half of the job's load. A job that starts within a row
has less, and from a first row of 80 the forecast was still 474.

**Cost.** A run that grows beyond all recent ones is forecast with persistence. The gains on `wifi` and in the demo are in
[their own entry](../gain-after-fixes.md).

**Test.** `test_running_job_is_not_forecast_above_its_size`.

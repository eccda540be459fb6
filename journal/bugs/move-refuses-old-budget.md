# `init --from` refused a budget of an earlier release

**Found by.** A model that read the operator's commands.

**Symptom.** A directory of 0.3.0 with `--daily-bytes 6500` could not be moved, although the backup has its own settings.

**Cause.** The check for a new cluster's budget also ran for a moved one.

**Fix.** A move skips it, like the checks of the model.

**Cost.** None.

**Test.** `test_budget_that_no_new_cluster_may_have_is_moved`.

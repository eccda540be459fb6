# Stored settings crashed every leader

**Found by** a model that reviewed the code, and one that looked for stalls. There were three cases.

| Case | Cause | Fix |
|---|---|---|
| A small budget with a fixed cohort or quorum, when the fast pace ended | The reduced pace allowed under one contact a day, so no round length supplied the cohort | In that case each device gets one contact a day, which every accepted budget pays for |
| An `stc` budget of 0.2.0, after the upgrade | The leader planned again, and the new planner refused the budget | The leader keeps the stored plan and logs `previous_plan_kept`. `pause` and `resume` keep it too, and a node ignores the settings in `cluster.toml` once the cluster exists |
| A site's time zone that one node lacked | Only the node that took the request checked it | Only names of the package `tzdata`, now a dependency, are accepted. A node that still lacks one treats the site as outside its hours |

Catching every error in the leader's loop was rejected: it would repeat the failing step, and never reach the round.

**Cost.** A cluster with a kept plan neither changes its pace nor enrolls devices until its settings are corrected.

**Tests.** `tests/coordinator/test_stored_settings.py`.

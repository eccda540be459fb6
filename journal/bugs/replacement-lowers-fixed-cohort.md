# `replace-model` lowered a fixed `cohort_size`

**Found by.** A model that tested the operator's commands.

**Symptom.** A larger model was accepted without a notice, and a fixed cohort of 50 became 22.9.

**Cause.** `apply_settings` checks the cohort only if the settings differ, but a replacement changes the manifest.

**Fix.** `plan_new_model` always checks it, for `--undo` too.

**Cost.** A fleet that cannot afford its cohort yet must pass a smaller `--cohort-size` to `replace-model`.

**Test.** `tests/changes/test_fixed_cohort.py`.

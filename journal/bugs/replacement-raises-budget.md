# `replace-model` raised an automatic budget

**Found by.** A model that tested the operator's tools.

**Symptom.** A model of ten times the size got ten times the budget, without `--daily-bytes`.

**Cause.** An automatic budget derives from the current manifest.

**Fix.** A replacement fixes the budget at its current value, unless the command names one.

**Cost.** A model that does not fit that budget is now refused.

**Test.** `test_automatic_budget_does_not_follow_the_model`.

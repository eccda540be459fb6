# A restore applied a later automatic budget to the backup's model

**Found by.** A model that tested the [restrictions](../restrictions.md).

**Symptom.** `replace-model --daily-bytes auto` with a smaller model lowered the budget from 153,846 to 98,461 bytes. A restore of an earlier backup raised it
again. By reading, a larger model had the opposite effect: the restore lowered an explicit budget to the automatic one of the backup's model.

**Cause.** The entry said only "automatic", and the restore computed that from the backup's model.

**Fix.** The entry has the plan's bytes.

**Cost.** If a later automatic budget is below the backup's, the restored cluster has it as an explicit one.

**Test.** `test_automatic_budget_of_a_later_model_is_recorded_in_bytes`.

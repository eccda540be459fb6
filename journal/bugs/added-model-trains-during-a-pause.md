# `add-model` trained during a pause of all models

**Found by** a model that read the code of the added models.

**Symptom.** After `sparsefed pause`, devices trained and uploaded for a model that was added later.

**Cause.** Each model has its own pause, and a new one always started without it.

**Fix.** It starts paused if every other model is, and the command says so.

**Cost.** In a cluster with one model, `pause --model default` also pauses the next one that is added.

**Test.** `test_added_model_is_paused_only_if_all_others_are`.

# `replace-model` dropped pretrained weights, features and the scale

**Found by.** Two models that tested the operator's tools.

**Symptom.** Without options, it replaced a pretrained model by random weights. With the cluster's own `--target-column`,
it restarted training with one feature and an automatic scale.

**Cause.** An omitted `--initial-weights` meant none, and `init`'s defaults for a target column applied also to the
current one.

**Fix.** Pretrained weights stay while the seed and the tensors do. Only a new column brings those defaults.

**Cost.** The command downloads the initial weights.

**Test.** `test_pretrained_weights_stay_until_the_seed_or_the_tensors_change` and
`test_current_target_column_keeps_the_model`.

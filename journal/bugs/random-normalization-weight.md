# A normalization weight with only `initial_scale` was accepted

**Found by** a model that tested the device. It started around 0 instead of 1.

**Cause.** `initial_scale` skipped the check for a missing `initial_value`.

**Fix.** Such a weight is refused if its name or its sibling tensors identify the layer. Any other random vector can be
a projection.

**Regression.** The first pattern also refused `normal_head.weight`, which a model that tested the fix found.

**Test.** `test_random_normalization_weight_needs_an_initial_value`.

**Cost.** Such a manifest is now refused.

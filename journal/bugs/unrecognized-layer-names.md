# Common PyTorch layers were initialized or sliced wrongly

**Found by.** A model that read the journal, and one that tested the core.

**Symptom.** `init` accepted a scale without a bias that starts at 0, and fused attention projections named `c_attn` or
`qkv_proj`.

**Cause.** Both checks knew too few names.

**Fix.** Every layer's `weight` with one axis needs an explicit start, whatever its name. The fused projections have
more names, and may be transposed. A fused layer under yet another name cannot be told from a wide linear one, so the
manifest must describe it.

**Cost.** Some new manifests need an explicit `initial_value`. Stored ones are not checked.

**Test.** `test_layer_without_a_bias_or_the_usual_name_is_recognized`.

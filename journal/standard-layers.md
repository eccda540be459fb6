# Manifests of standard layers

A narrow slice of an LSTM held only its first gates, a normalization scale started at 0, and an integer
buffer that was not `local` stopped learning. `block_counts` and `initial_value` describe the first two.

Inferring them from tensor names was rejected. A trainer holds its own copy of the manifest, so an
inferred layout on one side would permute weights silently, and existing models would change their
digest. Creating a cluster refuses the known names instead, and says which value to set. Stored
manifests are never checked this way. A layer with other names is not recognized.

## Rules and constants in 0.4.0

Creating a cluster fails if a tensor with one of these PyTorch names lacks its field. Any explicit value is accepted.

| Tensor | Field |
|---|---|
| An LSTM's `weight_ih_l0`, `weight_hh_l0` and biases | `block_counts=(4, 1)` and `(4,)`, so that a slice has a part of every gate. For a GRU, and for a fused attention projection (`in_proj_weight`, `qkv`, `c_attn`), use 3 |
| The `weight` of a normalization layer, or any other with one axis | `initial_value=1`, unless you give initial weights |
| A factor of `weight_norm` (`original0`, `original1`, `weight_g`, `weight_v`) | `initial_value` or `initial_scale`, unless you give initial weights |
| Two consecutive matrices of any name whose shapes can be multiplied, as in LoRA or an MLP; or all of several matrices | `initial_scale` for one of them, unless you give initial weights |
| An integer buffer, such as `num_batches_tracked` | `local=True` |

`init` refuses a manifest that is unlikely to train, and names the field to set:

| Tensor | Needs |
|---|---|
| Stacked gates of an LSTM, a GRU or a fused attention projection | `block_counts`, such as `(4, 1)`, so that a slice has a part of every gate |
| A normalization weight, or a factor of `weight_norm` | `initial_value`, unless you give initial weights |
| Two matrices that are multiplied, as in LoRA or an MLP | `initial_scale` for one of them, unless you give initial weights |
| An integer buffer, such as `num_batches_tracked` | `local=True` |

A checkpoint may have at most 1 GiB, at 9 to 16 bytes a parameter, which allows about 80,000,000 parameters at a single width.

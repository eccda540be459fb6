# A preset ran on another preset's lattice

**Found by** reading, and reproduced by a model that tested the coordinator. With `preset = "stc"` in `cluster.toml`, as
the manual said, the downlink was rounded to steps that were 256 times too coarse.

**Cause.** `init` writes the manifest for the default preset, and nothing compared it with the edited settings.

**Fix.** A new cluster's first start refuses a built-in forecaster whose lattice does not fit the downlink, and
`init --preset` creates one that does. Rewriting the manifest at the start was rejected: it changes the model digest, and
each node has its own copy. An own model chooses its lattice, and is not checked. The first version of the check also
refused the `exact` downlink with the default preset, which is consistent, and which the promise check uses.

**Cost.** To restore a cluster that was created with the mismatch, the edit in `cluster.toml` must be undone.

**Tests.** `tests/cli/test_presets.py`.

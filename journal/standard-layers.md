# Manifests of standard layers

A narrow slice of an LSTM held only its first gates, a normalization scale started at 0, and an integer
buffer that was not `local` stopped learning. `block_counts` and `initial_value` describe the first two.

Inferring them from tensor names was rejected. A trainer holds its own copy of the manifest, so an
inferred layout on one side would permute weights silently, and existing models would change their
digest. Creating a cluster refuses the known names instead, and says which value to set. Stored
manifests are never checked this way. A layer with other names is not recognized.

# A checkpoint above 512 MiB stopped training and restores

**Found by.** Three models, which tested assumptions, reviewed the code and tested storage.

**Symptom.** From about 41,000,000 parameters, three nodes saved no checkpoint, `replace-model` sealed the head for good,
and a single node wrote backups that `restore` called damaged.

**Cause.** Only readers knew the limit on a blob. No command could cancel a replacement.

**Fix.** Nodes and `restore` read any blob that a backup can hold, so existing clusters and files work again. `init` and
`replace-model` refuse a checkpoint above 1 GiB, and a leader cancels such a replacement. Any `replace-model` for another
model, or for the current one, cancels a pending replacement. Refusing at 512 MiB would have left those clusters stuck.

**Cost.** A single node no longer accepts a new model above that limit.

**Test.** `tests/changes/test_large_models.py` and `test_later_command_cancels_a_pending_replacement`.

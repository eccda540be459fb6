# Killed backups, and replaced or removed models, left data for ever

**Found by** a model that reviewed the design of release 0.4.0.

| Symptom | Cause | Fix |
|---|---|---|
| With a killed backup every 40 versions, all 15 checkpoints stayed | A hold copied watermarks that earlier holds had lowered | It takes the model's own |
| 6 of 6 blobs of `replace-model --initial-weights` stayed | Their number was always 0, and they had no watermark | [The number is the replaced model's version](../blob-kinds.md) |
| A removed model's `checkpoint` key returned | A background write compared revision 0, which also matches a deleted key | `ModelStore.commit_unless_removed`, also for health, quality and archives |

**Cost.** One more read for each such write of an added model. Initial weights from an earlier release stay until no retained model has any of them.

**Test.** `tests/coordinator/test_blob_lifetimes.py`.

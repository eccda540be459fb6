# Replacing the model of a running fleet, and settings per site

## The problem

Other columns, another size or a better forecaster needed a new cluster and new files on every device. Every
process reads its manifest once, at its start, and version numbers key blobs, caches and garbage collection.

## Options

Only the chosen ones were built.

| Question | Rejected | Chosen |
|---|---|---|
| The first version | Start again at 0: watermarks only increase, so the new blobs would be garbage | The next number, with a zero lattice. The rate and move schedules count from it |
| Staged updates | The command commits once it sees none: a gateway can stage one in between | The rollback's sealed state, in which any leader merges them and then publishes |
| Nodes | Rewrite the configuration: a node that was down, or an old copy, has other files anyway | The manifest is in the metadata, and the epoch lists the digests that files may have |
| Reloading | Restart whole nodes: all etcd members would stop at once, perhaps with one already dead | Only the other processes restart. Each read of the head checks the process's model, so a late one serves nothing |
| Delivery | A resumable, charged transfer | The reply to a mismatch: the forecaster's 6,062 to 6,179 bytes compress to 767 to 807 |
| A missing column | Run the new model on gaps: impossible for the target, and it would train on them | The device tries its file first, and keeps the old model |
| The residual | Map it to the new weights: they have no common meaning | Retired, after the verdict on the pending update |
| Settings per site | In the device records: a change takes a scan. In the control record: each batch would read those of 900 sites | One record, cached by its digest in the control record |

A restore of a backup from before the first replacement was missed in the first design: that cluster has no
stored model to offer. The device now recognizes the digest of its own files.

Refusing assignments outside the training hours is not enough. A device with one contact a day can miss a short
window for ever, so its slot moves into the window. Likewise, a smaller budget at the fleet's pace would be spent
in the first hours of each UTC day, so such a device skips slots.

A busy device made no contact, and so kept a bad model just while its forecasts mattered most. It now defers a
contact by two rounds, and then downloads without training.

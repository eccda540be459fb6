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

## Undo (0.3.0)

One misspelled column discarded every trained version. Only the chosen options were built.

| Question | Rejected | Chosen |
|---|---|---|
| What is kept | The old versions' blobs: watermarks only increase, so nothing later could be collected. Only the lattice: it lacks unpublished updates and the optimizer | One checkpoint, under a blob kind with its own watermark |
| Where | A key of its own: a 0.2.0 leader that replaces the model would leave it stale | A field of the model's record, so backups read both at once |
| The first version | An empty version and a rollback in one transaction: 0.2.0 could serve that, but would replay with the wrong age | One version whose moves start at version 0, once every node has 0.3.0 |
| Schedules | Start again: the first versions' large rate would hit trained weights | `Head.model_age` continues |
| A typo, then a correction | Keep the last model: the untrained one would displace the trained one | A model of age 0 displaces no trained one |
| Settings | Restore all: a budget lowered since would rise again | Revert only what the replacement changed |
| A pretrained version 0 that a device lacks | Download it: 65 MB is a week of its budget | It needs the file, as for any pretrained model |

Recognizing the digest of the device's own files was not enough after a restore: a unit with a newer image has
no files of the first model. Gateways now offer the manifest in every epoch but the first, for about 800 bytes
per device and restore.

## The smallest site budget (0.3.0)

The minimum was 1.5 times a contact without its download. With 162,500 parameters and 100,000 bytes for the
fleet, 4,400 bytes left 1,057 a day for a download, and the differences on a device's route had 1,182 to 1,538
bytes. Those devices made one update in 5 simulated days. The minimum now includes the planner's estimate for
a day's versions of the inner shell, which gives 9,136. At that budget, 8 of 8 devices made 7 to 9 updates
and held versions 335 to 390 of 431 (one run, real training, generated traffic).

## A test that counted a correct refusal

`test_every_device_trains_again_and_no_update_is_applied_twice[3]` failed in 1 of 5 runs of 0.2.0 that shared
2 cores. The first guess was a slow first merge; it took 20 ms. The backup has a quorum of 2 and one staged
update. The agents started at the end of a round, which aborted as it must, so the staged device got
`already_contributed` twice. The test now starts that device once the version has its quorum. Its bound is the same.

## Rules and constants in 0.4.0

A site's budget:

- **`--daily-bytes`** replaces the fleet's budget. A smaller one means fewer contacts, and a larger one only shortens
  catch-ups. It must pay for one contact with a day's versions of the narrowest slice, and for a first download of that
  slice within 1,024 versions. Both must hold at every later pace, and also if the
  fleet grows to 50,000 devices. Any change that breaks this is refused, and the error names the minimum. That includes
  `replace-model --undo`, `restore`, and an enrollment, whose earlier batches then stay.

Acknowledged updates are first applied to the old model. Without a quorum, that waits for up to two rounds, unless you pass `--allow-below-quorum`. Nodes then
restart their processes, and training starts from the new version 0. At its next contact, a device gets the manifest and logs its residual as `retired`.

- Another `replace-model` cancels an interrupted one that is not published yet. After a restore of an earlier backup, devices move back.

- The settings that the replacement changed are reverted, unless you have changed them since.
- A second `--undo` returns to the newer model. Another replacement discards the kept model, unless only that one has trained.
- A device still needs the `initial_weights.npy` of a pretrained model. If a device has been enrolled since, the manifest must fit the limits above.

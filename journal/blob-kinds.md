# One table for the kinds of blobs

Eleven kinds were declared in four modules, and the number in a key meant seven things. The watermarks, those of a removed model, the cluster's list and the single
node's start each had their own list of kinds. Three bugs came from a kind that one list lacked or misread:
[a refused start](bugs/saved-blob-serial-read-as-version.md), archives that outlasted their model, and [initial weights that never expired](bugs/blobs-and-keys-never-expired.md).

`BLOB_KINDS` in `coordinator/models/live_blobs.py` now has each kind's owner, the meaning of its number, and its watermark. The four lists derive from it, and
`CoordinatorContext.write_blob` refuses a kind without a row. The blob store itself accepts any kind, because a restore writes what the backup has.

## The number of initial weights

Such a blob is written before its pointer is committed, and an undo makes an old one current again. No option was measured; the choice is from these arguments.

| Option | Result |
|---|---|
| Delete what no record refers to | The collector could delete a blob between its write and its commit |
| The version at which the model is published | Unknown at the write, because staged updates come first |
| The version of the model that it replaces | Chosen. The commit fails once that model is replaced, so no pending blob is below `Head.model_version` |

The watermark is the lowest of that version and the numbers of the current, the previous and the pending model's blobs, which release 0.4.0 wrote with 0. It is 0 without the model's record, because a restore
writes the head first, then the blobs, and then that record.

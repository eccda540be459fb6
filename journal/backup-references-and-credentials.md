# Backups that overlap other operations

## Problem

0.2.0 had four lists of what the metadata holds: the backup's header keys, its excluded keys, its skipped
ranges, and the live blobs. Sites and model replacement came later, and each missed a list. A backup during
`configure --site` verified and then restored a dead cluster. One during `replace-model --initial-weights`
lacked the weights.

The operator token and the cluster secret entered the metadata only at their first rotation. Until then,
and so again after every restore, each node trusted its own file.

## References

| Option | Result |
|---|---|
| Read everything at one etcd revision | Not built. SQLite has no old revisions, compaction would race with the scan, and the device records are read over many requests to different nodes |
| A table with a pointer function for each key | Not built. The next pointer inside an existing record would be missed again, as the one inside the head was |
| A table whose pointers follow from the records' annotations | Chosen. Only fields whose type can hold a pointer are visited, so a segment's updates are skipped |

All single keys are read with the head, and records with a version never change. Device records remain
older than the head. Listing what they can contradict found three more faults, each reproduced on 0.2.0:

- A device that was replaced after its page was read came back unrevoked.
- The factory index was read after the head. An entry for a later device would open whichever device got
  that number after the restore.
- A backup continued in a cluster that had been restored meanwhile, and mixed two histories.

The first two are repaired at the restore, so that existing files gain too. Torn files of 0.2.0 are
repaired and not refused, because such a file may be the only one.

## Credentials

| Source of an empty cluster's credentials | Why not, or why |
|---|---|
| The first node to start | That may be the one that missed the rotation |
| Only the directory of `restore` | The command must authenticate first |
| The value that most voters have | Wrong if one node missed the rotation and another has an old directory |
| The newest value among a majority's files | Chosen |

Secrets have a generation, but tokens had no order. A second file could be separated from
`operator.token`, and a second line would break scripts that read it. So a rotated token starts with its
issue time, and keeps 176 random bits. A counter would do, except for an operator who has only an old
directory: with a time, one rotation overtakes whatever the backup knows.

Tokens that 0.2.0 rotated have no time. The first version let a plurality decide between them. In a rolling
upgrade of a cluster whose first node had a stale token, that node saw a tie of one to one and stored the
stale token for all. Such a token now needs a majority of all voters, or the node stops and names the remedy.

At first, any starting node also stored a later token from its file, for the case of an old disk. One file
from another cluster then replaced the token on every node. Over a stored token, that too needs a majority.

Storing the ended overlaps was not sufficient. Until the leader has read the clocks, a restored cluster's
time is that of the backup, at which the overlap was still open. An exchange now waits for the exact time.

A node that starts without a quorum has no tokens, so its dashboard and `/metrics` answer 503 with the reason.
That is the cost of never trusting its files.

A backup and a directory from before the same certificate rotation cannot know of it. Letting devices fall
back to the authority in their image would undo the rotation. So `restore` says who is locked out, and
`status` asks for a new copy after each rotation.

## Rules and constants in 0.4.0

With the current configuration directory, all rotations stay in force, and no overlap is
extended. A directory that is older than the backup's rotations is refused; if only its token is outdated, run
`rotate operator-token` and repeat.

If an overlap is open, `restore` says so. A device that still has its old secret and no key is
then refused until you run `rotate cluster-secret --overlap-only --overlap-days DAYS`. Its agent retries 15 to 30 minutes
after a refusal, or later after many.

Revocations stay in force too. Every node and each command that revokes save them in `revocations/` of the configuration
directory, and `restore` uses those of all nodes, its own and the backup's. One from after the backup applies to the device
with the same factory key, or with the same ID if a key is missing. `enroll`, `provision` and the API skip their rows, and register a unit
that the backup lacks as revoked, so that `replace-device` finds it. `revoke` in a restored cluster also applies to every unit
that an earlier backup has under that ID, and so does `replace-device` with a key that this backup lacks.

`restore --revoke ID` and `--revoke-inventory CSV` revoke further devices, also in every backup from before that restore. A unit that was
provisioned after the backup needs its whole row, with `factory_key`. A device that you name without a key may have got one after the
backup, so from then on only `replace-device` gives that ID a key.

Limits:

- With an agent or a gateway before 0.3.1, restoring an earlier backup and then a later one can apply one update per
  device twice, if its acknowledgement was lost.
- While its overlap lasts, a secret that was exchanged after the backup can be exchanged once more, until the device checks in with
  the new one. That takes one of its keys, unless the backup has none and you have run `--overlap-only`
  since. For a device without a factory key, the old cluster secret is enough. The renewal key that a copy has registered is not: nodes
  save such an exchange with the revocations, up to 256 per gateway process (then they log `contested_exchange_not_recorded`).
- A backup of 0.2.0 records neither the operator token nor the overlaps.
- If old data directories are copied back to all stopped nodes, gateways log `device_is_ahead_of_restored_data`. Devices
  refuse directories from before a restore (`identity_mismatch`) until `backup` and `restore` start a new epoch.

On a file system without `O_TMPFILE`, such as NFS, a killed backup leaves `.sparsefed-*.tmp`. A backup to that directory at least
an hour later deletes it. On any file system, a command that is killed just as it replaces an older file can leave one too.

Only a complete backup replaces an older file. One that stalls for over 64 versions can fail, and a killed one can leave `.sparsefed-*.tmp` until a later backup.

A directory that is older than the backup's rotations is refused. If only its token is outdated, run `rotate operator-token` and repeat.

- Nodes remember up to 256 contested exchanges per gateway process across a restore, and then log `contested_exchange_not_recorded`.

An ID that you revoke
without its key gets a new key only from `replace-device`.

# Telling Raft histories apart

## Problem

A restore forms a new etcd cluster on empty disks. 0.2.0 used `cluster_id` as etcd's token, so the new
cluster had the cluster ID and the member IDs of the old one, and terms that began again at 1. In a cold
start, one disk from before the restore had the highest term and won: four published versions were lost.
With a short log, the cluster hung instead. `membership.json` had the same fault, because its revision
also begins again.

## Options

| Identity | Verdict |
|---|---|
| The epoch ID | `replace-model` changes it within a history. A lagging voter and an old disk would then be a majority against the only current disk |
| A random value in the metadata, copied to each disk | Disks of 0.2.0 lack it, and a disk without it may be of either history. etcd would still mix the members |
| **A random token, from the report IDs that the voters have agreed on** | Chosen. etcd derives its cluster ID from it, stores that in every log, and refuses other clusters' members |

Disks of 0.2.0 are compared by what their databases hold: whether there is a restore record, and the
creation revision, revision and checksum of the restore, epoch and membership records at equal write
counts. The restore record alone is not enough, because it repeats when one backup is restored twice.

A majority must hold the history that starts. That rule alone would let two old disks erase the only
current one, so a later history in the minority stops the cluster. A list of ancestors in the backup
cannot order two restores of one backup. The median of the voters' clocks can, and a wrong clock only
causes a stop. Without clocks, a restored history of 0.2.0 is later than one that was never restored.

A non-voter has no log, and its blobs prove nothing: they can be uncommitted or of another history. So it
saves a voter's history and commit index, and the voters ask for that record before they agree.

## Mixed releases

A 0.2.0 voter reports no history, and starts with the highest log as soon as all voters agree. A new
voter can only withhold its agreement. The first rule agreed if a quorum had the highest log's term and was
within 64 entries of it, but a short old history meets that too.

The report does name the log's voters, and only founding members' IDs repeat in another history. So the
first upgraded voter rejoins as a learner, and voters agree only if all logs share an ID of a later member.
Otherwise they ask for the upgrade that settles the question.

With real 0.2.0 nodes, a compacted log and a restore by 0.2.0: a mixed crash recovered by itself; the old
disk on a 0.2.0 node stopped the cluster; after the upgrade the two current disks won.

## Failures and wrong guesses

- The first search of the database used the wrong protobuf tag and found no record. One test still passed,
  through the restore's entry in the log. Only the second restore of one backup showed it.
- etcd writes its database every 2 s, so a young member's had no records, and its old disk won. The
  restore's epoch is now also read from the log.
- Logs that never had a leader must have no history. Otherwise two attempts to form a cluster conflict.
- A running member's history is a field of its own. A voter that acts late on an agreement would
  otherwise pair an old log with the new history.

## Limits

All concern histories that 0.2.0 has formed.

- Two restored ones are ordered by when 0.3.0 first voted in them. If it has in neither, the cluster stops,
  also for a single old disk.
- Two restores of one backup can look alike if a `replace-model` followed one of them, and their first
  transactions had the same order. [That matters](bugs/two-restores-look-alike.md) only until all nodes are upgraded.

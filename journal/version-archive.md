# Old version records

## Problem

Every version left a record of 716 bytes, which took 1.7 kB in etcd, and most left a quality record
too: 0.3 GB a year at the planner's pace. Each scrub, each joining member and each backup read them all.
The audit needs every version's digests, and a device that returns after weeks needs the checksums of the
version that it holds, so they could not simply expire.

## Options

| Option | Metadata per 1,024 versions | Remark |
|---|---|---|
| Keep them | 1.7 MB | |
| One blob per page of 1,024 records, with one pointer (chosen) | One key of about 100 bytes | Repair and backup treat it like any blob |
| A chain of blobs behind one pointer | None | Every repair pass would have to read the whole chain to list it |
| One blob that is rewritten | None | Its cost grows with the square of the versions |

The last two were not built: the chosen one adds 170 keys a year, as many as 85 devices.

After a checkpoint, the leader archives each whole page below the retention window. One transaction
creates the pointer and deletes the records, so a reader that finds a page empty finds its archive.
Quality records expire one page later, because the dashboard shows 2,000 versions. A cluster of the
previous release catches up at its first checkpoint, and needs no migration.

## What went wrong

- `read_versions` stopped at the first short page. With a page that is archived between two reads, a
  repair pass would have listed no moves at all. It now reads the whole range.
- A backup read the version records in later requests than the other metadata, so a page could have
  moved in between and been in neither. The records are now few enough to be part of the one snapshot,
  which is read again if an archive appears meanwhile.
- The gateway's memory still grew by 5 kB per version in the soak. Its caches were bounded by 112 MiB,
  which a small model's entries fill only after more than 20,000 versions. An entry now counts as at
  least 12 KiB of 24 MiB.

## Result

`experiments/cluster/in_process_soak.py` runs admission, the publisher and SQLite in one process, and replaces
a device every 128 versions. The digests of all 20,480 versions, read through the archives, were right.

| Version | 1,024 | 2,048 | 4,096 | 10,240 | 15,360 | 20,480 |
|---|---|---|---|---|---|---|
| RSS, MiB | 72 | 80 | 83 | 84 | 85 | 88 |
| Keys | 1,067 | 2,108 | 2,143 | 2,245 | 2,330 | 2,415 |

Each 1,024 versions add 17 keys: 16 for 8 new devices, and one archive. RSS still rises by 0.3 kB per
version, for a reason that was not found.

`bench soak` was too slow on a busy machine for 20,000 versions: 0.43 s per version on 3 nodes. On one
node it reached 11,776 verified versions, and the database grew from 1,808 to 1,836 KiB after version 2,048.
From version 2,304 on, the controller grew from 89 to 91 MiB and the storage process from 75 to 78. That run
still had the large caches, and its gateway grew from 95 to 125 MiB.

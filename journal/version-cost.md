# The cost of a version

## CPU

A soak's CPU per version mixes contacts, the idle cluster and the fixed cost. Two cohort sizes cannot
separate them alone, because the number of distinct differences grows with the cohort, and small batches
cost more per contact. So the fixed cost is the sum of three measurements, in `docs/performance.md`:
the intercept of two small fleets, the extra CPU of the versions with a checkpoint, and `thread_time`
around `DifferenceStore`'s loads and threads in a patched copy. The intercept includes some differences
too, so the sum of 3.0 s is slightly high. Its parts come from one run each.

| Versions, with 40,000 devices | 16 to 31 | 32 to 47 | 48 to 63 | 64 to 79 | 80 to 95 | 96 to 111 | 112 to 127 |
|---|---|---|---|---|---|---|---|
| CPU seconds for differences | 0.70 | 1.29 | 1.42 | 1.54 | 1.59 | 1.59 | 1.51 |

They level off at 71 versions, beyond which devices go through anchors. Three nodes then compute about
110 differences of the first shell per version, at 7.5 ms each, nearly all of it in `encode_dense`.
Before this measurement, two things were removed without being measured alone: the file cache listed its
512 files after every write, and moves were added block by block. What could still be cut: each node
computes the same differences, and a shorter direct route would need fewer of them but more device bytes.

## Disk

A version record has 716 bytes, most of them the recipe. 4,000 of them grew an etcd database by 1.65 kB
each, because appended keys leave its pages half full. Deleting the records outside the retention window
would level that off, and neither catch-up nor rollback needs them. But the audit needs every version's
digests and checksums, and a simulated run of 10 days already has 4,770 versions. A window long enough
for the audit would not level off within any test, and 0.3 GB a year is no problem, so they stayed at
first. They are now [archived](version-archive.md).

## Memory

The leader's node in `bench fleet --contacts-per-second 280 --duration-seconds 80`: PSS in MiB at its peak,
setup and verification included, one run each on a busy machine. The first row already has a merge buffer of
40 MiB instead of 96 and a checkpoint with one copy.

| | Controller | etcd | Member | 2 gateways | Storage | Node |
|---|---|---|---|---|---|---|
| Before | 750 | 274 | 93 | 148 | 59 | 1,343 |
| After | 444 | 115 | 25 | 180 | 34 | 817 |

The changes were made together, but each acts mostly on one process:

- Controller: one malloc arena with fixed thresholds, fewer concurrent reads of large segments, and no
  merge buffer during the selection of moves. 138 of the 750 were a merge during a checkpoint.
- etcd: `GOGC=60` instead of 200, and smaller scrub pages. Its CPU rose from 51 to 57 s. One member with
  2,000,000 keys needs 1,338 MiB instead of 2,301, 15% more CPU per transaction and 40% more time for the
  bulk load. Its longest stall was 0.25 s, against 0.29.
- Member: scrub pages of 2,048 to 4,000 keys instead of 16,384, and no list of the database's records.
- Gateways: caches of 48 MiB instead of 112. A run this short does not fill them.

A checkpoint could have no copy at all, if the arrays were its blob. But a slow third replica still reads
a blob after the write has returned, so the next version would change it meanwhile. Instead, the leader
frees the sum, which is as large and is garbage then, and the next merge waits for the checkpoint.

Only a longer run showed that the blob scrub read a whole checkpoint, 140 MiB more. It now reads chunks.

With Numba in every process, a later run at 280 contacts/s reached 867 MiB before it was stopped.

With 1,000,000 devices, in a run that was stopped at its seal, the node reached 2,633 MiB, of which
etcd had 1,753. Its live heap is about 700 MB,
mostly the index of two keys per device, so a collector setting is unlikely to reach 2 GiB. One key per device might.

## After the last update

On a quiet machine, `bench round` published 0.73 s after its last verdict, against 0.23 in the previous
release. We blamed the smaller merge buffer, but alone the merge was as fast as with the large one: 1.1 s
for 5,000 updates. Reading the next group during the kernel made that 0.75 s, for 33 MiB more while the
merge is behind, and did not change the benchmark. Timestamps showed 0.2 s from the seal to the publication,
and 0.65 s before the seal, in which the leader counted the participants.

A round that has its quorum is now published before that scan, and a fixed round length needs no scan in
the middle of a round. On a busy machine, 0.86 and 0.92 s became 0.53 (one run).

## Differences

Sorting keys that pack an index and its move replaces `argsort` and, up to 12 versions, the dense scan.
For a first shell of 1,500,000 parameters and 5,177 moves per version, in ms:

| Versions | 3 | 10 | 20 | 40 |
|---|---|---|---|---|
| Dense scan | 1.5 | 3.0 | 6.2 | 6.2 |
| Packed sort | 0.7 | 2.0 | 4.0 | 6.5 |

With malloc's default thresholds, page faults made the sort the slower one from 20 versions on.

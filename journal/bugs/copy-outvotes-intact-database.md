# A damaged database and its copy outvoted the intact one

**Found by** a model that tested storage. After a power loss and one flipped bit, 200 updates were acknowledged and the
version had 199, with every node ready.

**Cause.** A restarted etcd has no log before its last snapshot, so a voter that is one entry behind it gets the leader's
file. The comparison counted the two as independent, and the intact member deleted its data.

**Fix.**

- A member checks its file before a start and when a copy arrives. bbolt packs a page's records without gaps, and each
  record repeats its revision and has our checksum, and a deletion follows a write. So nearly every flip shows without a
  second copy.
- A hard link names the last verified file. Members that agree count as their verified files, but at least as one. The
  link, unlike an inode number, cannot be reused, and a crash leaves a copy unverified.
- That leaves ties. A flip can hide a change but not create a valid checksum, so the member that lacks the last change
  of every disputed key rejoins, once the other has passed its own check.
- Corrupt members stop one at a time, because a source and its copy find the same damage together.

**Found later.** `tools.bit_flips --with-failures` flipped a creation revision, which a paused voter copied. No answer
uses it, but the tie stayed. The check now refuses a creation after the write; other flips of that field can still stay.

**Rejected.** A voter that gets a copy could rejoin as a learner. But while the third voter is down, it is needed for
the quorum that would remove it.

**Cost.** A start reads the whole database in Python first: 0.8 s of CPU time for 100,000 records. A replaced database
stays on the disk until the copy is verified. `docs/storage.md` has the limits that remain.

A damaged member no longer serves its other keys while a second of three voters is down.

**Tests.** `tests/cluster/test_database_copies.py`.

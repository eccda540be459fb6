# A flipped bit turned the deletion of one key into that of another

**Found by** a review of [the check of etcd's database](bug-copy-outvotes-intact-database.md).

**Symptom.** After a restart, the member had the deleted key and lacked another. While the third voter rejoined, nothing
decided between the two copies, and both keys stayed unreadable.

**Cause.** etcd's record of a deletion has only the key, so no checksum of ours covered it.

**Fix.** A transaction that deletes also writes its ranges, with a checksum, to the private key `\x01deleted`. The check of
the file refuses a deletion outside the ranges of its revision. A flip within them deletes a key twice, or a missing one,
which it already refused. The member thus never starts from such a file while the others have a quorum or can form one.

**What remains.** Deletions by an earlier release have no such record until etcd compacts them. Neither has a
transaction with exactly 2,048 operations, which is etcd's limit.

**Cost.** One more write in each transaction that deletes. It now takes a revision even if it deletes nothing.

**Tests.** `test_flipped_deletion_is_repaired_while_the_third_voter_rejoins` and
`test_flip_that_deletes_another_existing_key_is_found_in_the_file`.

# A flipped bit turned the deletion of one key into that of another

**Found by** a review of [the check of etcd's database](copy-outvotes-intact-database.md).

**Symptom.** After a restart, the member had the deleted key and lacked another. While the third voter rejoined, nothing
decided between the two copies, and both keys stayed unreadable.

**Cause.** etcd's record of a deletion has only the key, so no checksum of ours covered it.

**Fix.** A transaction that deletes also writes its ranges, with a checksum, to the private key `\x01deleted`. The check of
the file refuses a deletion outside the ranges of its revision. A flip within them deletes a key twice, or a missing one,
which it already refused. The member thus never starts from such a file while the others have a quorum or can form one.

A transaction of 2,048 operations at first had no room for that record. etcd's limit is now 2,049. A member of 0.3.0
refuses such a request before it proposes it, and then gets it again without the record.

**What has no fix in the file.** A deletion by 0.3.0 has no such record. The flipped file equals, byte for byte, an intact
one in which the other key was deleted, so no check of that file can refuse it. etcd's log has the request with a checksum, but
not its revision, and a member that got a copy lacks it. An intact third voter decides, and reads are refused until then.
The next compaction removes such deletions: within 330 s of the last one, or an hour if the quorum needs a slow disk.

**Cost.** One more write in each transaction that deletes. It now takes a revision even if it deletes nothing.

**Tests.** `test_flipped_deletion_is_repaired_while_the_third_voter_rejoins`,
`test_flip_that_deletes_another_existing_key_is_found_in_the_file`, whose case for 0.3.0 is expected to fail, and
`test_members_of_release_0_3_0_accept_the_largest_transaction`.

# A flip in the membership of a leader and its copy stopped the cluster for good

- **Found by** a model that followed a lead on storage.
- **Symptom:** one bit flipped in the membership's record on a running leader, and a lagging voter copied that database.
  Both found the damage and stopped, and cold starts then alternated between them. Nothing was lost.
- **Cause:** the second corrupt member waits 10 s for the first to give up its vote. The first did that only in its rejoin,
  which begins with a read of the membership, on which the two running members disagreed. Two of three votes then had
  no usable log, and no cold start accepts that.
- **Fix:** a stopped voter without a usable log removes its member without that read, while another voter reports that it
  is corrupt. The removal still needs a quorum of the others. A voter with a log keeps its vote, for a cold start.
- **Test:** `test_damaged_membership_is_repaired`, with and without a power loss.
- **Cost:** none.

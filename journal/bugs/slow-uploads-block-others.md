# Slow uploads got all others refused

**Found by** reading, during the work on [connection limits](../connection-limits.md).

**Symptom.** While unfinished uploads of enrolled devices held a gateway's 128 MiB, every other upload got 503.

**Cause.** An upload kept its reservation for as long as it sent 250 bytes a second.

**Fix.** At the limit, a new upload evicts the oldest one that has been incomplete for 5 s, outside the oldest 64 MiB.
Without that exception, a fleet of slow links that overloads the gateway would finish no upload.

**Rejected.** Counting only received bytes, because a device can send all but the last byte at once.

**Cost.** At the limit, a slow device can lose the bytes that it has sent. Before, the new upload was refused before its payload.

**Test.** `test_slow_uploads_that_fill_the_buffer_do_not_block_other_uploads`.

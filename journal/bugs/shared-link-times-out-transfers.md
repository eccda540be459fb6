# Transfers that shared a slow link all timed out

- **Found by** a model that tested the core.
- **Symptom:** with the 65 MB model and one voter at 25 Mbit/s, that voter never committed a checkpoint as the leader, and
  left one more file at each attempt. With an empty disk, it never became ready.
- **Cause:** each transfer had a fixed timeout for 2 MB/s. A write goes to all holders at once, and a hedged read comes from
  all of them, so each transfer got less.
- **Fix:** the timeout of a blob's transfer starts again after each MiB.
- **Test:** `tests/storage/test_slow_transfers.py`.
- **Cost:** a peer that stalls in the middle of a blob is given up later, by the time that the transfer had taken until then.
- **What remains:** a hedged read still fetches the blob from several nodes. A checkpoint that fails for another reason
  stays on the disk until a later one is committed.

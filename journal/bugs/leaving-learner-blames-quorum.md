# A leaving learner said that etcd had no quorum

- **Found by** a model that tested storage.
- **Symptom:** after an interrupted `remove-node`, the node's `/readyz` said `etcd has no quorum` while the others served.
- **Cause:** a leaving node never rejoins, and the wait for a start had no reason for that.
- **Fix:** while a quorum's membership excludes the node, it says that it is being removed, and names the command to repeat.
- **Test:** `test_leaving_learner_does_not_block_another_rejoin`.
- **Cost:** none.

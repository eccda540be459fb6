# A silent node delayed the readiness of another

**Found by.** A model that tested the check of the blob ports.

**Symptom.** Two of three voters were paused, and one continued. The third reported "cannot reach the blob port" for up to
2.4 s after etcd had a quorum again.

**Cause.** The check waited for every node's answer or timeout before it counted the answers.

**Fix.** It returns at the first quorum of answers, like a write. The delay was then gone in three trials.

**Test.** `test_blob_quorum_does_not_wait_for_silent_nodes`.

**Cost.** None known.

# A restore timed out while the nodes replicated a large blob

**Found by.** A model that limited the links between three nodes to 40 Mbit/s, with the 65 MB model.

**Symptom.** Every `restore` ended with "no node answered", and left the cluster in the restore.

**Cause.** The client accepts 25 s of silence, and a node answered only after the replication. Each retry began it again on another node.

**Fix.** While a node writes or reads blobs for a restore, a backup, a new model or an undo, it sends status 100 every 5 s, as gateways do. A timeout
that grows with the size was rejected: it needs a lowest link rate, and would wait minutes for a paused node.

**Cost.** 17 bytes every 5 s. The client now leaves a node whose transfer stalls only after the blob transport's own timeout.

**Test.** `test_client_waits_while_the_node_writes_a_blob`.

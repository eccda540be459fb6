# A node that was down during its removal never exited

**Found by** a model that tested the operator's commands.

**Symptom.** It ran for ever, logged gRPC's handshake errors as plain text, and its `/readyz` advised giving it the
current secrets.

**Cause.** A node learned of its removal only from etcd, which its retired certificate no longer opens.

**Fix.** `remove-node` keeps the operator authority, so a node with outdated certificates asks a voter's operator
listener at `/is-member`, and exits if it is not listed. gRPC's own logging is off.

**Cost.** Anyone who reaches the operator port can test whether a name is a node's. If `rotate certificates` has also
replaced the operator authority, the node can verify nobody and keeps waiting.

**Test.** `test_node_that_was_down_during_its_removal_exits`.

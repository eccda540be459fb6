# A node that was down during its removal never exited

**Found by** a model that tested the operator's commands.

**Symptom.** It ran for ever, logged gRPC's handshake errors as plain text, and its `/readyz` advised giving it the
current secrets.

**Cause.** A node learned of its removal only from etcd, which its retired certificate no longer opens.

**Fix.** A node with outdated certificates asks a voter's operator listener at `/is-member`, and exits if it is not listed.
Its TLS server name selects the gateway certificate of its own device authority, which nodes keep for ever. gRPC's own logging is off.

**Failed attempt.** The first fix verified the listener with the operator authority. `remove-node` keeps that one, but
`rotate certificates` does not.

**Cost.** Anyone who reaches the operator port can test whether a name is a node's. Whoever has the gateway key of a node's
generation and intercepts its traffic can make it exit while it has no quorum.

**Test.** `test_node_that_was_down_during_its_removal_exits`.

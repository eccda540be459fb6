# Certificate rotations that overlap other commands

## Problem

Only the operator's directory knew of a rotation. `remove-node` continued a prepared one, whose gateway key
the removed node already had. An interrupted `remove-node` could not be repeated, and a node that was added
during a rotation got a certificate that no other accepted.

## Options

| Question | Rejected | Chosen |
|---|---|---|
| `add-node` during a rotation | Refusing it. With a dead voter that deadlocks: the rotation needs every node, and the removal needs a replacement | The node gets the files of the current step |
| `remove-node` after `--prepare` | Finishing that rotation first: twice the restarts, and it switches the operator authority unannounced | It is abandoned, and only its operator authority is kept for later. One that devices may have seen is finished, and another follows |
| A repeat | Starting again at the first step, which trusts the revoked authority again | The metadata records the step. That record also refuses an outdated directory |
| What a repeated removal has left to do | A marker file, which an interrupted 0.2.0 command has not written | The node's certificates in the operator's directory, which are deleted last |
| HAProxy's check fails with a new authority | Cross-signing: the existing authorities have a path length of 0. Counting failed handshakes: any port scan would stop a rotation | The shipped check verifies no certificate. It sends no secret, and devices authenticate the nodes |

The rejected options were reasoned about, not built.

A slow node is unready but votes, so a rotation no longer waits for it.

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

## A rotation that continued with old keys

`rotate certificates` continued whatever was staged. A copy of a node's directory from after `--prepare` therefore had the
gateway key that the rotation made current, and a new unit sent its factory key to it. The report named only `--prepare`, but
a test that copies all key files after each kind of earlier command found the same after every interruption. The token's
rotation already replaced an interrupted one, and the secret's never stages a value.

| Earlier command | Now |
|---|---|
| `--prepare` | It creates only the operator authority, in the operator's directory, and restarts no node |
| Interrupted in the first step | Its keys are deleted |
| Interrupted later, when devices may trust the new authority | It is finished, and another rotation follows |
| Prepared, and interrupted later | The same, but the second keeps the operator authority, and says so. Clients that prepared for one authority would refuse a second, and a health check would then mark every node down |

The first plan was to create only the device authority late. But the staged peer authority and node keys are in the operator's
directory too, and nodes never needed the prepared operator authority.

**Cost.** A repeat after the first step restarts each node up to five times, instead of up to two.

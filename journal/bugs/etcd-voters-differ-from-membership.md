# The membership and etcd's voters disagreed

**Found by** two models that tested losses and the operator's commands of 0.3.0.

**Symptom.** `remove-node` accepted a replacement whose firewall kept it out of etcd. Two voters remained, and after a
second such removal one, which stopped the cluster. A node that joined during its removal stayed a fourth etcd voter, so
that one failure stopped the other two. A repeated `add-node` without a name added a second node.

**Cause.** The commands counted registrations, which a node writes through the other voters, and nothing compared etcd's
members with the membership. `add-node` chose the next free name, which its first attempt had just taken.

**Fix.** A removal counts etcd's non-learners at its start, and again before it removes the member. Every voter compares
both lists every 5 s and removes unknown members, which also repairs a cluster that 0.3.0 has damaged. `add-node` finds
its earlier attempt by the address, or without an argument in `pending_node.json`.

A cluster with one etcd voter left could not grow, because a join read from two members. The member service now accepts
one answer while etcd has a sole voter. Requests still need two, so nothing is acknowledged until a second has joined.

**Cost.** Two small etcd calls per voter every 5 s. While a third remaining voter rejoins, a removal is refused or waits.
A sole voter's data has only its checksums as a witness.

**Tests.** `tests/cluster/test_etcd_voters.py`.

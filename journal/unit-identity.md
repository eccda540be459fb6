# A unit's identity, its factory key, and what a restore must not forget

## The problem

A device decided whether its state still belonged to its record from labels: the device ID, the number and the factory key. A restore
can issue a number again, and an operator can reuse an ID or a key, so each rule had a history that broke it. The last rule
([renumbered units](bugs/renumbered-unit-loses-residual.md)) lost the residual of a reused unit, and sent acknowledged mass again if a
running unit got a new key (3 of 3 runs with separate processes). Counting the request's own record fixed the second case only.

The real question is whether another record of this history can hold a receipt for the unit's pending update.

## Options for the identity

| Option | Result |
|---|---|
| More rules on labels | The reused unit stays ambiguous: two records have its ID and its key |
| Derive it from the ID, the tier, the key and the predecessor's identity | Designed, not built. Repeated commands recreate it, but an inventory that was updated after `replace-device`, or a key that was added later, gives another one. It also needs a salt that a restore keeps and a rebuilt cluster does not |
| A key pair as a TLS client certificate | Not built. The agent's libraries cannot create one, registered units have only a digest, and every handshake would grow |
| **Random, and taken over from the unit after a restore** | Chosen. It does not depend on the order or the form of the repeated commands |

The record and the device's `owner` file hold the same 8 random bytes. A record that was created after a restore takes the ID that its
unit claims, if it has had no check-in, has the claimed device ID and tier, and no record of that device ID has the claimed one. So a
history has at most one record per unit, and the unit has sent updates only to records with its ID.

A stored record gets a hash of its ID, tier and rank, which is equal in the cluster and in its backups. With the key in the hash, a unit
lost its residual in the restore of a backup from before `provision` added that key. A first idea was to let the
device compute that too. It fails for an earlier agent that a new cluster enrolls, so the reply that confirms the renewal key names the ID.
Until that reply, and for earlier agents, state stays under another number only if no other record of the device ID has the unit's key or
its previous number. Refusing after any other record of the ID cost every renumbered replacement unit its residual.

A further hole showed up: state was kept whenever the number was equal. The old test had enrolled a filler device, without which
the reused unit got its own number again (`test_update_that_a_revoked_record_holds_is_not_kept_under_an_equal_number`).

## Moves

Rows belong to a location, not to the unit: a unit that is reused in place should keep them, and one that moves keeps its residual.

| Default for another site | Result |
|---|---|
| A rename | The next owner's unit has 28 days of the previous owner's telemetry |
| A refusal | Safe both ways, but it breaks every script that updates sites |
| **A move, with `--rename-sites` for the other case** | Chosen. A mistake costs rows, which the device collects again |

A provisioned unit gets no new files, so each reply to a moved unit has 4 bytes of its location. A forced exchange of the secret would cost
nothing per contact, but needs a pending state that a restore can lose. The location is chained, so that a move there and back counts too.
The first version restarted the agent at every move, which ended programs with their own host for nothing. It now restarts only if it has rows.

## Revocations

I expected the identity to fix [the revocation between two restores](bugs/revocation-between-restores.md). It does not: the operator names an
ID, and the restored cluster has never seen the unit that is meant. An identity in the revocation pages would also replace no rule, because
inventory rows and the pages of earlier releases have only IDs and keys. It was left out.

`revoke` now means every unit that has had the ID so far. After epoch 0 it records its epoch, also for a device that is already revoked, and
a restore applies it by ID to a backup of another epoch that lacks it. The exception for the same epoch keeps a successor valid that was
enrolled while the backup ran. The price is the history in which an operator repeats an old `revoke` between two restores: the
replacement is then revoked too. `restore` counts it, and `replace-device` admits it again.

`replace-device` for a record that is already revoked had the same hole. It now records the ID with the new key. A backup that has this key
under the ID shows that the command was a repeat, and keeps its unit. `enroll --replace-revoked` has no key to compare, so it
[always revokes that unit](bugs/keyless-replacement-between-restores.md).

Two suspicions were already covered by tests that pass: a revocation by `restore --revoke` reaches the nodes
(`test_revocation_by_a_restore_reaches_the_nodes_directories`), and a key that is registered after its device's revocation stays revoked
across a restore (`test_first_key_of_a_device_that_is_already_revoked_is_revoked`).

## The factory key

The agent sent its key inside TLS, so a retired gateway key was enough to read it. The cluster has only the key's SHA-256 digest.

| Proof | Result |
|---|---|
| An HMAC under the digest | Every backup could then enroll any unit |
| A signature from a key pair that derives from the key | The only one that also resists a holder of the digest. It needs curve arithmetic in the agent and a second registration of every unit, and a fallback for the others would be a downgrade |
| Bind it to the gateway's certificate | The impostor has the same certificate |
| **The key under a mask from the digest and the connection, as in SCRAM** | Chosen. It works for every registered unit, and the digest alone enrolls nobody |

Whoever has both a trusted gateway key and the digest, such as the files of a removed node, can still remove the mask.

Python's `ssl` has no TLS exporter. Its `tls-unique` returns the client's Finished message under TLS 1.3 as well, which covers both key
shares. TLS 1.3 does not define that binding, and [CPython may remove it](https://github.com/python/cpython/issues/95341). The agent would then
report an error instead of sending the key.

## Exchanges after a restore

A copy of a secret registers its own renewal key after the backup, the device replaces it and exchanges the secret, and a restore loses all
that. The copy's tag is then as good as that of a device that has yet to exchange.

| Option | Result |
|---|---|
| Accept no tag after a restore | Locks out every device whose first check-in followed the backup |
| Delay such exchanges by a day | Only narrows the window, and delays those devices |
| Record every exchange outside the metadata | One entry per device and rotation in every configuration directory |
| **Record an exchange only if two keys were registered** | Chosen. A healthy fleet records none |

A firmware upgrade that drops the key file makes every exchange such a one, so each gateway process records at most 256.
A factory key and a secret from a repeated `enroll` also retire the old secret, so they are recorded by the same rule.

## Site budgets after a restore

A restored cluster that serves nothing until `resume` would be safe, but would break every restore script. An option alone leaves the default
wrong. So the configuration directories record the sites' budgets, as they do revocations. Clocks may be wrong, so the record has no time. It only
lowers a budget: an outdated one costs contacts, never bytes.

## Costs

| What | Cost |
|---|---|
| A device record | 13 bytes, and 17 more after a move or a rename |
| The first reply after an agent's start | 9 bytes |
| Each reply to a check-in of a moved unit | 5 bytes, and at most 2 for the field mask |
| A first boot, by the wire meter on loopback (one run each) | 1,818 bytes; 2,586 with the longest key and ID and a retired authority |

## Rules and constants in 0.4.0

The credential requests on the wire:

Kinds 2 to 4 get only an `IssuedCredential`, and a repeat with the same nonce gets the same secret. Kind 2 is signed with the old
secret. Kinds 3 and 4 are signed with an empty secret, and change the enrollment ID. After N certificate rotations, the TLS server
name `gN` selects the authority that the device trusts.

Kind 4 carries a hash of the factory key's digest, and the key under a mask that derives from that digest and the client's TLS
Finished message. Its response starts with 16 bytes of an HMAC under the key (`protocol/factory_proof.py`). Only agents of
earlier releases send kind 3, which carries the key itself.

A unit has a random ID, which its record and its state both hold. The reply with `has_renewal_key` names it. An agent keeps its
state only if the answer to kind 4 has that ID. The request names it too, so that a record which replaces one that a restore has lost
can take it: before its first check-in, for the same device ID and tier, and if no other record has it. Each reply to a check-in of a
unit that has moved has a `move_tag`, and an agent with another one deletes its rows.

Kind 2 also carries the device's renewal key. After each start, renewal and change of epoch,
check-ins carry its digest until a reply has `has_renewal_key`. That reply's `renewal_key_tag` follows the key in
kind 2, and proves the registration after a restore. A check-in or upload with an exchanged secret may be a
delayed one, so it gets 409, unless the check-in names an earlier agent release than the last one did. A second exchange
gets 401.

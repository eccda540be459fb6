# Tokens, provisioning and rotation

## The problem

One token opened both the dashboard and the revocation of the fleet. Every device needed its own files,
and no credential could be replaced: a removed node's directory controlled the cluster for good.

## Decisions

Only the chosen options were built.

| Question | Chosen | Rejected, and why |
|---|---|---|
| When does a node see a revoked token? | It reads the tokens for each request, one read at a time for all callers | A cache would accept a token after `revoke` has returned |
| Where do rotated secrets live? | In a metadata key that backups omit; nodes copy it to their files | Only in files: a node that was down would come back with the old token. In backups: the restore would replace its own token halfway |
| How is an exchange both single and repeatable? | The device saves a nonce first, and its record keeps the digest | "Valid until the new secret is used" gives a copy the same secret, unnoticed |
| What does a second use do? | It is refused and counted. The factory key then evicts the first user | Locking both out lets a leaked cluster secret disable the fleet |
| Where does a device keep its new secret? | In a file beside `state/` | Inside it, a loss of state would look like a second use |
| How does an offline device get a new authority? | It names its authority as the TLS server name, and gateways keep a certificate of each | A cross-signed chain adds a certificate to every contact. A fixed switch date strands old firmware images |
| What is stored of a factory key? | A digest; the key travels inside TLS | A key for signatures would make every backup and every node's disk a set of factory keys |
| How do nodes change authorities? | Three rolling restarts: trust both, use the new one, trust only it | Restarting all at once stops training, and needs a cold start |

`remove-node` rotates by default. That first conflicted with the test that resizes a cluster under a
simulated fleet: its clients held the old token, and simulated devices could not renew. Both were real
gaps. Clients now read the token file again after a 401, and simulated devices run the agent's renewal,
so that test's audit covers a rotation under load.

## Measurements

Three nodes on 8 cores that other work kept busy (load average 30 to 160), one run each, without
training. `experiments/operations/time_credentials.py` has the commands. The times include Python's start.

| Command | 40,000 devices | 1,000,000 |
|---|---|---|
| `provision --inventory` | 14 s | 435 s |
| The same again, with lookups by ID and by key | 8.0 s | Not measured |
| The same again, with a scan of the records | Not measured | 120 s |
| `provision --image-directory`, `replace-device`, `token create`, `token revoke` | 0.8 to 1.8 s | 0.8 to 1.0 s |
| `rotate operator-token`, `rotate cluster-secret` | 1.3 s, 2.4 s | 2.0 s, 2.7 s |
| `rotate certificates` | 27 s | 450 s |

A first `provision` is bound by etcd, at about 200 s of CPU on each member for 3 million keys. The scan
took a repeated row from 200 to 120 microseconds, though at different fleet sizes.

With a million devices, the restarts that were inspected took 35 to 57 s until etcd voted again, and the
leader logged 75 failed steps during the rotation. The load was not separated from other causes.

| Request | Wire bytes | With a new authority |
|---|---|---|
| Secret exchange | 1,587 | 2,058 |
| Factory enrollment, with the longest key and ID | 1,924 | 2,460 |

Exchanges are not batched. 4,000 ran at 342 a second, with 12 ms of the nodes' CPU each. A million
devices in one day need 12 a second.

## Rules and constants in 0.4.0

Within the overlap, a device exchanges its old secret once. If it comes later, or second to a copy of its secret, it
gets 401 and uses its factory key, which also invalidates the copy's secret.

`sparsefed_retired_secrets` counts the devices that have yet to exchange theirs, booted or not. Without a factory key, a
late device needs `rotate cluster-secret --overlap-only --overlap-days 7`, and one that came second needs `revoke` and
`enroll --replace-revoked`. A device's first contact with the secret of a repeated `enroll` counts as its exchange.

A rotation shortens earlier overlaps to its own. `--overlap-only` resets the last overlap, and each earlier one that was
still open at the rotation after it. With `--all-secrets` it resets all, also for devices with a factory key. A leaked
secret then works again for each device that has yet to exchange its own.

The node's files can derive every old device secret, so the exchange also needs a key. An agent of 0.3.1 or later draws a
renewal key, and registers its digest at its first check-in.

| The device has | It gets its new secret |
|---|---|
| A registered renewal key | With that key, during the overlap. If it has lost the file, with its factory key or after `--overlap-only --all-secrets` |
| Only a factory key | With that key, after one 401, which counts as `expired_secret` |
| Neither | From a repeated `enroll`. Or with its old secret alone, after an explicit `--overlap-days` or `rotate cluster-secret --overlap-only`. The node's files can then take it over, so erase them first |

After a restore, every exchange of an earlier secret likewise needs the device's key.
For a device without a factory key, a renewal key that it registered after the backup counts too, unless a node was removed since.
A device with neither key needs a repeated `enroll`, or `rotate cluster-secret --overlap-only`, which also admits a copy of its secret.

- `sparsefed rotate certificates` needs every node, and restarts each three times. That takes minutes for a million
  devices, with no node to spare. Afterwards, copy `operator_authority.pem` to Prometheus and other operators. A repeat
  never keeps the keys of an interrupted command: if nodes use them already, it finishes that rotation and runs another.

A token's holder needs only `cluster.toml` and `operator_authority.pem`. A revocation is immediate. A node without a
quorum cannot verify a token, and refuses the API. The tokens that it read last, if any, get only what `/readyz` tells anyone:
the dashboard shows the node's reason, and `/metrics` has only `sparsefed_metadata_up` and `sparsefed_ready`.

Repeating step 3 is safe. For a device from `sparsefed enroll`, it only adds the factory key. It skips revoked devices
and keys, and refuses a key that contradicts a registered one. The key in the row of a device that was revoked without one
counts as revoked from then on.

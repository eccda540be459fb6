# Credentials after a restore, on discarded disks and at retired gateways (partly open)

**Found by** a model that compared the documents with the promises.

**Fixed: a restore let a copy exchange a secret once more.** The record of the exchange was lost. A restore now stores the
generation of the secret, and the exchange of an earlier one needs the device's renewal key or factory key. It costs a
device with only a factory key one 401. Test: `test_restore_lets_no_copy_exchange_a_secret`.

The other cases have their own files: [a device without a key in the backup](restore-refuses-newer-renewal-key.md),
[a node without a quorum](cached-revoked-token.md) and [a discarded disk](discarded-disk-holds-credentials.md).

**Open: a retired gateway key reads the factory key of an old image.** An image must trust its authority for good, and a
shipped agent sends its key whatever the cluster does. For later images, these designs were examined, and none was built:

| Design | Why it fails |
|---|---|
| A proof from the stored digest, or the key masked with it as in SCRAM | The gateway key lies beside a peer certificate, which reads all digests until the rotation. The first also makes every backup a set of keys |
| Binding the request to the TLS session, against a relay | Python's `ssl` has only `tls-unique`, which TLS 1.3 does not define, and no exporter |
| A signature, with a key exchange that protects the issued secret | The agent may import only NumPy and the standard library, which has neither. Every registered key would need a new public key |
| Any of these with a fallback for gateways of 0.3.0 | The holder of the retired key answers like one. Without the fallback, the unit cannot enroll there |

The expected failure is in `tests/credentials/test_exposure.py`.

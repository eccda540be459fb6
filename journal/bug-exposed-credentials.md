# Credentials after a restore, on discarded disks and at retired gateways (partly open)

**Found by** a model that compared the documents with the promises.

**Fixed: a restore let a copy exchange a secret once more.** The record of the exchange was lost. A restore now stores the
generation of the secret, and the exchange of an earlier one needs the device's renewal key or factory key. It costs a
device with only a factory key one 401. Test: `test_restore_lets_no_copy_exchange_a_secret`.

The rest is open, each with a test that is expected to fail. The designs were reasoned about, not built.

| Case | Why it is open | Test |
|---|---|---|
| The same, for a device with no key in the backup | The device and the copy send equal requests. Refusing both would make a restore lock devices out | `test_renewal_keys.py` |
| A node without a quorum serves monitoring to a token that was revoked since | It cannot learn of the revocation. It could only refuse every token, which removes the dashboard and the metrics during each outage | `test_token_cache.py` |
| A data directory holds the token and the secret | A fix is possible: encryption with a key from the configuration directory. Today's shared secrets are all in the metadata, so it needs a new file on every node, and a rotation to outdate the plain text in etcd's logs. It does not help if both directories share a disk | `test_exposure.py` |
| A retired gateway key reads the factory key of an old image | An image must trust its authority for good. A proof with the stored digest would make every backup a set of keys. A fix is possible with signatures, but every key would have to be registered again, and shipped images would still send theirs | `test_exposure.py` |

# A restore refused a renewal key from after the backup

**Found by.** A model that tested access.

**Symptom.** A device without a factory key lost `renewal-key` after a backup, and registered a new one. After
`rotate cluster-secret` and a restore, each of its exchanges got 401.

**Cause.** Since a restore may have lost exchanges, the exchange of an earlier secret needs the registered key. The
restored record had the digest of the previous key.

**Fix.** The reply to a registration has a tag: an HMAC of the device's number, its enrollment ID, the key's digest and a serial number,
under the cluster secret, which a restore keeps. The agent saves it and sends it with the key. A copy of the device's
secret cannot get a tag after the rotation, because its check-ins are refused. Accepting any key was rejected: a copy draws
its own. A tag does not count for a device with a factory key, nor for a secret that `remove-node` has exposed.

The first tag had no serial number. A model that tested the fix then exchanged a secret with a key that the backup's key
had replaced. The serial must now exceed the record's. A copy that has registered its own key between the backup and the
rotation still gets through, because it equals a device that has lost its key.

**Cost.** 14 bytes in one reply per start, 13 in an exchange, 5 in a device record, and one write of `renewal-key` per key and rotation. Between a
restore and the device's next contact, a holder of the old *cluster* secret can compute a tag, and so exchange the secret
of a device without a factory key once more, as in 0.3.0.

**What has no fix.** A restore needs only the backup and a copy of the configuration directory, which may both predate
every request of the device. The gateway can then use only what the request holds.

| Case | Why |
|---|---|
| The device has no key | A device that has never checked in, or has an agent of 0.3.0, holds only `credential.json`, like a copy. [Both are refused](restore-repeats-keyless-exchange.md) until `rotate cluster-secret --overlap-only` |
| The device loses its key after the rotation, or its newer key meets an exposed secret | It holds nothing that a copy or the removed node lacks. It is refused until `rotate cluster-secret --overlap-only --all-secrets` |

**Tests.** In `tests/credentials/test_renewal_keys.py`: `test_restore_admits_a_renewal_key_from_after_the_backup`,
`test_agent_with_a_key_from_after_the_backup_trains_after_a_restore` and
`test_tag_admits_no_earlier_key_for_an_exposed_secret`, and
`test_restore_admits_no_key_that_the_one_in_the_backup_has_replaced`.

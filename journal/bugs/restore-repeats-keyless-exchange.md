# After a restore, a copy could exchange the secret of a device without a key

**Found by.** A model that tested access. It was the open part of [an earlier bug](restore-refuses-newer-renewal-key.md).

**Symptom.** A device exchanged its old secret after a backup that had neither a renewal key nor a factory key of it. After a
restore within the overlap, a copy of the old secret got a new secret too.

**Cause.** The restore lost the record of the exchange, and a gateway asked for a key only if the record had one.

**Fix.** A restore sets `restore_requires_key` in the record of the secrets. The exchange then needs the tag of a renewal key that
was registered after the backup. `rotate cluster-secret --overlap-only` clears the field, as it does `requires_key` after `remove-node`.
`restore` asks the cluster whether this restricts an open overlap, and only then names that command, which would also reopen a closed one.

Setting `requires_key` on each retired secret was rejected. That flag goes into `cluster.secret`, where 0.3.0 cannot read it, and it
refuses a device whose first key is from after the backup.

**Cost.** A device without any key that has yet to exchange its secret is refused until the operator acts, also after the move of a
cluster. Its agent keeps forecasting, and waits at least 15 minutes after each refusal. A gateway of 0.3.0 ignores the field.

**Still open.** A copy that checked in between the backup and the rotation has a valid tag too, and the backup cannot show which key
was registered last. `test_restore_lets_no_copy_with_a_renewal_key_exchange_a_secret` is expected to fail in that case. A tag
counts neither if the backup has a factory key of the device nor for a secret that `remove-node` has retired, and those cases pass.

**Tests.** In `tests/credentials/test_renewal_keys.py`: `test_restore_lets_no_copy_exchange_the_secret_of_a_device_without_a_key`
and the four after it.

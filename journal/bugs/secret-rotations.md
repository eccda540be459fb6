# Secret rotations locked devices out, left a secret usable, or stopped the nodes

**Found by** a model that tested access control of 0.3.0.

**Symptoms and causes.**

- After a repeated rotation, `--overlap-only` reset only the overlap of a secret that no device had.
- A device that got its new secret from `enroll` never made an exchange, so a copy of its old files still could.
- After about 790 rotations, `cluster.secret` exceeded the reader's limit of 64 KiB, and no node started.

**Fix.** A rotation records whether the previous overlap was still open, and `--overlap-only` follows that chain. An
overlap that had ended, as after a leak, reopens only with `--all-secrets`, which also covers the rotations of 0.3.0.
Reusing the secret of an interrupted rotation was rejected: it may have leaked since. The first request that is signed
with a newer secret retires the device's older ones. The reader's limit is now above any stored history, and the 4,097th
rotation is refused.

**Cost.** That limit. Retired secrets cannot be dropped, because a late device and a restore need them.

**Tests.** `tests/credentials/test_overlaps.py`.

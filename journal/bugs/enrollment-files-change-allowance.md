# Enrollment files renewed or spent the privacy allowance

**Found by.** A model that tested access control and privacy.

**Symptom.** The files of a new enrollment, copied over a running agent, gave a second private update. The files of the same enrollment, copied over a stopped
agent, spent an unused allowance. A changed `factory.key` with a copied `state/` also gave a new allowance.

**Cause.** The agent kept its count in `state/privacy-count`, which an enrollment writes too. Only the meter's anchor showed whether that file was a copy. An
enrollment also writes a meter, which looked like a copy, and a running agent overwrote that evidence within a minute.

**Fix.** The agent adopts `privacy-count` once. It moves the count to `privacy-record`, which no enrollment writes, and dates it with its own anchor, which each
sample renews. `privacy-started`, beside `state/`, keeps a lost record from being adopted again. A first boot writes a count only if the directory has no
credential.

Renaming the enrollment's file was the alternative. But agents of 0.4.0 would then find no allowance, and directories that 0.4.0 has written would still
overwrite the count.

**Cost.** Three small files on a device with local privacy. A clone of an image that had enrolled has no allowance: it cannot be told from the same unit with a
new key. An agent that is downgraded to 0.4.0 counts its allowance as spent.

**Tests.** `tests/device/test_allowance_files.py`.

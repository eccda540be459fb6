# A rotation or a move needed a successful contact of the default model

**Found by.** Two models that tested an added model with shorter rounds than the default one.

**Symptom.** After a rotation, the added model got status 409 until the default model's contact. If the overlap ended first, the unit was locked out. After a move,
the added model trained on the old site's rows, and a device that kept an old model never deleted them.

**Cause.** Only the default model's runner had the `CredentialRenewal`, and it acted on a move only after its first check-in had returned without an error.

**Fix.** All runners share the renewal, so any of them exchanges the secret, uses the factory key and records a move. A runner acts on a move after each check-in,
and before it waits, so also after a failure. Only the default model's check-in registers the renewal key.

**Cost.** The exchange counts toward the share of the model that makes it. A revoked unit tries its factory key after each model's check-in.

**Test.** The first three tests of `tests/models/test_unit_changes.py`.

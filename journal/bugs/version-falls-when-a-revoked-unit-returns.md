# `model_version` fell to 0 when a revoked unit got its ID back

**Found by.** A model that ran `revoke` and then `replace-device` with the unit's own key.

**Symptom.** Each model printed the versions 5, 6, 0, 7.

**Cause.** That path installed the credential without a `successor` file. The other path wrote one, but only with the default model's version offset.

**Fix.** Both paths write the file, and it has an offset for each added model that has state, running or not.

**Cost.** An optional field in `successor`.

**Test.** `test_no_version_decreases_when_a_revoked_unit_gets_its_id_back`.

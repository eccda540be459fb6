# An erased unit took over its successor

**Found by.** A model that tested access control and privacy.

**Symptom.** A unit from `enroll` was erased, and `provision` skipped its row. After `enroll --replace-revoked`, the same `provision` gave the erased unit's
factory key to the successor. The erased unit enrolled, and the successor got status 401.

**Cause.** A skipped row of a revoked device adds its key to the revocations. The earlier return for an erased device did not.

**Fix.** It records the key under the device's pseudonym.

**Cost.** One revocation for each such row.

**Test.** `test_skipped_key_of_an_erased_unit_does_not_reach_its_successor`.

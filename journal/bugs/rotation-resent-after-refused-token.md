# A rotation whose token was revoked reopened a closed overlap

**Found by** a model that read the fix of [the same bug after a conflict](rotation-resent-after-conflict.md).

**Symptom.** The secret rotation of `remove-node` ran with a named token, and its response was lost. Another operator closed the
overlap and revoked that token. The retry got 401, and the attempt with the fallback token was accepted as a new change.

**Cause.** Each token had its own client, which read the last change anew.

**Fix.** All attempts share the `Sparsefed-Last-Change` header of the first, so the last one gets 409.

**Cost.** The operator must repeat `remove-node` in that case.

**Test.** `test_rotation_whose_token_is_revoked_does_not_reopen_a_closed_overlap`.

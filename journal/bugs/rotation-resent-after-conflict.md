# `remove-node` reopened an overlap that a later command had closed

**Found by.** A model that read the fixes of the operator's commands.

**Symptom.** The response to its secret rotation was lost, and another operator set the overlap to 0. It then had 30 days again.

**Cause.** The retry got 409, which counted as a refused token. The request was sent again with the fallback token, as a new change.

**Fix.** A conflict ends the command.

**Cost.** The operator must repeat `remove-node` in that case.

**Test.** `test_rotation_with_a_fallback_token_does_not_reopen_a_closed_overlap`.

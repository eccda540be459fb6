# A repeated `enroll` kept the digest of a replaced model

**Found by.** A model that tested the operator's commands.

**Symptom.** The agent logged that its model files were not the cluster's. It recovered at its first contact.

**Cause.** `enroll` replaced `manifest.json`, but kept `state/epoch`, because an agent may have run in the directory.

**Fix.** If no agent has written a state file, `enroll` replaces `epoch`. Otherwise that file must stay: it has the epochs
that the agent has left, and its digest keeps the old model's state from being used. `enroll` then writes the digest to
`state/enrolled-model`, and the agent reports no error at its start for files that match it.

**Cost.** One more state file after a repeated `enroll` into an agent's directory.

**Tests.** The first two of `tests/operations/test_repeated_enrollment.py`.

# A repeated `enroll` keeps the digest of a replaced model

**Found by.** A model that tested the operator's commands.

**Symptom.** The agent logs that its model files are not the cluster's. It recovers at its first contact.

**Cause.** `enroll` replaces `manifest.json`, but keeps `state/epoch`, because an agent may have run in the directory.

**Fix.** Open, and not attempted. It must keep the epochs that an agent has recorded.

**Test.** `tests/operations/test_repeated_enrollment.py`, expected to fail.

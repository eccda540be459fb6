# `--widening off` had no effect on some devices

**Found by.** Models that tested the width decision and the rollouts.

**Symptom.** The link widened after a restart that added `--capacity`, and on a device that kept an old model.

**Cause.** The host stored the policy only with `--capacity`. The agent ignored it in a reply with an identity, although the gateway had sent it.
A host that cannot start dropped it too, an added model stored it in its own directory, and the reply to an upload lacked it.

**Fix.** Every host of `sparsefed device` stores the policy, and repeats a failed write at its shutdown. Every reply has `off`. The agent records that
before any step that can fail, and in the default model's host. Only the default model's check-in lifts it.

**Cost.** One more field in the reply to an upload, while the policy is `off`. Earlier agents ignore it there.

**Test.** `test_emergency_stop.py`.

# A device without the cluster's model registered no renewal key

**Found by.** A model that tested the operator's commands.

**Symptom.** A device that could not follow `replace-model` checked in with 0.3.1, and was still locked out by `remove-node`.

**Cause.** Only the regular reply to a check-in stored the key's digest.

**Fix.** The admission adds it to every decision about a check-in.

**Cost.** 14 more bytes in a reply with an identity.

**Test.** `test_device_with_another_model_registers_its_key`.

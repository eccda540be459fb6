# A device that waited for a model missed the announced address

**Found by.** A model that tested the device agent.

**Symptom.** A device that lacked a new column counted as present, but was stranded once the old address was turned off.

**Cause.** A reply to another fingerprint had no addresses and no surge threshold, and the agent raised its error before
it read them.

**Fix.** Every reply to a check-in has both. The agent reads them before it adopts the identity, unless the gateway is
in an epoch that it has left.

**Cost.** A few bytes in such replies. An earlier agent with wrong model files still raises first.

**Test.** `test_device_that_waits_for_a_model_learns_the_announced_address`.

# The commands of 0.3.0 crashed on an upgraded cluster

**Found by.** A model that tested the fixes of access.

**Symptom.** `rotate certificates` of 0.3.0 ended with a traceback, before any change. `add-node` and `remove-node` make the same request.

**Cause.** The responses had the stored membership's format 3, whose only purpose is to keep earlier nodes from starting.

**Fix.** A response has at most format 2. The released `rotate certificates` then finished on three upgraded nodes.

**Cost.** `remove-node` of 0.3.0 works again, without the protection of the device secrets that 0.3.1 adds.

**Test.** `tests/compatibility/test_membership_responses.py`.

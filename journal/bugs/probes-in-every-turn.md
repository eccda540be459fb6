# A quarantined device with a small site budget probed in every turn

**Found by.** A model that tested the device.

**Symptom.** With a tenth of the fleet's budget, 8 of 8 turns had an assignment, and each faulty update was applied.

**Cause.** The wait was 8 of the *fleet's* periods, and this device's turns are 10 periods apart. Short training hours
and a slower pace have the same effect.

**Fix.** The quarantine also counts the turns that the device has skipped, so it does not depend on how far apart they
are.

**Cost.** One appended field. The probe time that `status` shows is the earliest one.

**Test.** `test_device_with_rare_turns_probes_in_one_of_eight`.

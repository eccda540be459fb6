# No faulty device of a very small model is quarantined (open)

**Found by.** A model that tested the device.

**Symptom.** With 2,400 parameters, three faulty devices had 29 or 30 of 30 updates applied. With 20,000, all three were
quarantined.

**Cause.** `assess_update` treats an update with fewer than 8 values in the narrowest slice as normal. This plan has 6.

**Fix.** None yet, and none was tried. Overlaps and cosines of 6 values are noisy, so a lower limit needs a measurement
of false quarantines first.

**Test.** `test_stuck_update_of_a_small_model_is_repeated`, expected to fail.

# No faulty device of a very small model was quarantined

**Found by.** A model that tested the device.

**Symptom.** With 2,400 parameters, three faulty devices had 29 or 30 of 30 updates applied. With 20,000, all three were
quarantined.

**Cause.** `assess_update` treated an update with fewer than 8 values in the narrowest slice as normal. This plan has 6.

**Fix.** The minimum is at most 0.5% of the slice. Slices from 1,600 parameters are assessed as before.

**Cost.** Overlaps and cosines of a few values are noisy. A script that was not kept gave the screen the top 1% of 30
generated residuals for 60 rounds, with healthy norms up to the bound, in three seeds and with no, constant or noisy faults:

| Values per update | 1 | 2 | 4 | 6 | 12 | 50 |
|---|---|---|---|---|---|---|
| Faulty devices quarantined, of 30 | 30 | 30 | 30 | 30 | 30 | 30 |
| Healthy devices ever quarantined, of 240 | 5 | 1 | 2 | 0 | 0 | 0 |

**Test.** `test_stuck_update_of_a_small_model_is_repeated`.

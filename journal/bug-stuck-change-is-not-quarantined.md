# A stuck dense change is not always quarantined (open)

**Found by** a model that tested the quarantine with real agents. 0.3.0 has it too.

**Symptom.** A trainer repeated one honest change, multiplied by 10. Its updates were at the norm bound for about 40 rounds, and it
was not quarantined in 3 of 3 runs. Factors of 30, 100 and 300 were. The error was 0.338 with 4 such devices of 13, and 0.341
with none (one run each).

**Cause.** Error feedback sends other indices of the change each time, so consecutive updates have a cosine of 0 to 0.3.

**Not tried.** A sketch of several updates would show it, but needs new thresholds for healthy devices, whose changes persist too.

**Test.** `test_stuck_dense_change_is_repeated_despite_error_feedback`, expected to fail.

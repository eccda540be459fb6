# `export`, `enroll` and `provision` mixed two models

**Found by.** Two models that tested the operator's tools.

**Symptom.** During a replacement, they wrote one model's manifest with another's weights, and exited with 0.

**Cause.** The parts came from separate requests.

**Fix.** They read the epoch before and after, and start again if it has changed.

**Cost.** Two small requests.

**Test.** `test_export_and_enrollment_read_one_model`.

# Options were accepted with which no device can train

**Found by** a model that tested access control of 0.3.0.

**Symptom.** `init` accepted the device addresses `x:0` and `a..b:1`, an empty target column and a horizon of 10^10 rows.
A `norm_bound` of 1e-300 stalled training.

**Cause.** The address was checked by a pattern, not by the device's parser. The others had no check.

**Fix.** All are refused where they are entered, so stored values still open. `--feature-columns a,a` reads `a` once, and
stays valid.

**Cost.** A new horizon has at most 100,000 rows.

**Tests.** `test_invalid_options_are_named_and_write_nothing`, `test_norm_bound_that_admits_no_update_is_refused`.

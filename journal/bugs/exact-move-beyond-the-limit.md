# The `exact` downlink published an index beyond `index_limit`

**Found by** a model that reviewed the code.

**Cause.** Master weights are float32, which rounds a limit of 2^30 - 1 up. A move between the two limits was then 2^31,
which no leader can encode. It needs an own model with such a limit, and a huge server rate.

**Fix.** The new indices are clipped as integers.

**Cost.** Temporary arrays of 64-bit integers, with the `exact` downlink only.

**Test.** `test_exact_downlink_moves_between_the_largest_indices`.

# A signed 32-bit counter was read as traffic

**Found by.** A model that tried files as other programs write them.

**Symptom.** Undeclared, it gave negative forecasts without a fault. Declared, it lost 39 of 100 values. One that
saturated at 2^31 - 1 read as zero traffic.

**Cause.** Detection and differencing knew only the unsigned range.

**Fix.** A column with large negative values inside the signed range is mapped to the unsigned one first, and the signed
limits count as saturation.

**Cost.** None.

**Test.** `test_signed_counter_is_read_like_an_unsigned_one` and
`test_counter_that_saturates_at_the_signed_limit_is_missing`.

A later bug: [an error code made a counter signed](error-code-makes-counter-signed.md).

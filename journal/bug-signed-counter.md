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

**Regression.** A model that reviewed forecasts found that failed polls written as -99999 made a small counter signed, and each became
an increase of 4.29e9. 0.3.0 read that file. A signed counter must now jump from above 2^30 to below -2^30, or have three distinct large
negative values (`test_large_error_code_makes_no_counter_signed`).

# An error code made a counter signed

This follows [an earlier fix](signed-counter.md).

**Regression.** A model that reviewed forecasts found that failed polls written as -99999 made a small counter signed, and each became
an increase of 4.29e9. 0.3.0 read that file. A signed counter must now jump from above 2^30 to below -2^30, or have three distinct large
negative values (`test_large_error_code_makes_no_counter_signed`).

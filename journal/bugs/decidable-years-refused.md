# Decidable two-digit years were refused

This follows [an earlier fix](unpadded-year-first-dates.md).

**Regressions.** A model that tested this found three refusals. A firmware date that was within 90 days in the wrong order made a tie, so a
much nearer date now wins. Two days of one month, over 14 days apart, were ambiguous. After a failed start, the check of a replacing model
lacked the stored rows, and refused it (`test_failed_start_checks_a_model_with_the_stored_rows`).

# An unreadable refused update cost all earlier mass

**Found by** a model that compared P3 with the code, and shown by the test below: mass that no update had sent was lost at
about 97,000 of 400,000 indices. 0.3.0 discarded the whole file.

**Cause.** After a commit frame with damage beyond the parity, the log dropped all earlier entries, even if the next frame
said that this update was refused.

**Fix.** Those entries and the readable change stay. The lost frame had the verdict of the update before it, which therefore
counts as acknowledged. The indices that were sent since restart at 0, so nothing is sent twice or negated.

**Cost.** None.

**Test.** `test_unreadable_refused_update_keeps_the_mass_that_no_other_update_has_sent`.

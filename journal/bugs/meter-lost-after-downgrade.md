# An upgrade after a downgrade to 0.3.0 discarded the meter

**Found by** a model that tested the device. After this release, 0.3.0 and this release again, the agent took its meter
for a copy, and the day counted as spent.

**Cause.** An anchor now has a size beside its change time. 0.3.0 records none, which reads as 0, but leaves the file's size.

**Fix.** A recorded size of 0 means that only the change time is compared. This release never records 0.

**Cost.** A meter that 0.3.0 has saved has only that release's protection: a copy of it is missed if a renewal gets the
same change time.

**Test.** `test_anchor_that_0_3_0_has_recorded_after_a_downgrade_is_current`.

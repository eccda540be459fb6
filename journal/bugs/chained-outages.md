# A second outage relabeled a dead device as `backing_off`

**Found by** a model that tested the device. A device that died between two outages of 45 s and 32 s was `backing_off`
until 294 s after the second.

**Cause.** The clock's record merges both outages and the time between them. That is right only for a device that was
due in the first.

**Fix.** The record also has the last 16 periods with a leader within the outage. For each device, the outage starts
with the first gap that can have affected it.

**Cost.** A device that died in the first gap still cannot be told from one that continues its backoff.

**Test.** `test_earlier_outage_explains_no_later_check_in`.

# A single first sample from hours ago widened the link

**Found by** the model that wrote the [load clock](../load-clock.md), and shown with a real agent by a model that tested it.

**Symptom.** One overloaded sample that was 3 hours old arrived on standard input, and the hook widened the link.

**Cause.** A lone sample of a source that was not live yet counted as punctual if it was 0.9 to 15 hours old, as a local time can look.

**Fix.** The exception is gone, so every first sample is as old as its date. The tests of `test_width_control.py` had relied on it, with samples that were
40 rows old. They now date them 40 rows ahead.

**Cost.** After each boot, a collector that writes a local time west of UTC decides the width from its second sample on.

**Test.** `test_single_first_sample_that_is_hours_old_is_not_present`.

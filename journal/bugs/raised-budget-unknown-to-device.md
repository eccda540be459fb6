# A download failed if the device did not know of its raised budget

**Found by** a model that tested [the smaller segments](retransmissions-of-any-peer.md). The model that fixed it found the
second case.

**Symptom.** A budget rose from 10,000 to 100,000 bytes before a device's first check-in, or the reply that announced it was
lost. The download was sized for full segments, and the meter ended it.

**Cause.** The gateway inferred the connection's segment size from the last budget that it had sent.

**Fix.** The check-in states `segment_bytes`. If that is less than the budget allows, the gateway sends the budget alone, and
the agent connects again.

**Cost.** Two or three bytes in each check-in with a budget from 7,000 to 76,800 bytes. A node of 0.3.0 skips the field.

**Test.** `test_download_for_a_raised_budget_has_full_segments`.

# A restored pending replacement raised a lowered budget

**Found by.** The model that wrote the [restrictions](../restrictions.md), by reading. Another model reproduced it.

**Symptom.** A backup had a budget of 5 MB and a pending `replace-model --daily-bytes 9000000`. The budget was then set to 8 MB. The restored cluster had 9 MB.

**Cause.** A restore compared the recorded budget only with the backup's settings. The leader then published the replacement, and recorded its budget as the
operator's last choice.

**Fix.** A restore also compares it with the settings that the replacement or undo would put in force. An entry that the backup already has precedes the
replacement, so it does not count.

**Cost.** An optional field in the restore's request. If the new model does not fit the lower budget, the leader cancels the replacement.

**Test.** `test_restored_pending_replacement_keeps_a_later_lower_budget`.

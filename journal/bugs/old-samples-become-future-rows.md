# After `replace-model`, old samples became future rows

**Found by.** A model that tested a sample file that starts before the clock was set.

**Symptom.** Two hours from a week ago were stored after the newest row, were forecast, and widened an idle link.

**Cause.** Another schema discards the checkpoint, and the file is read again. A sample without a plausible date then continued after the newest row, like a new
boot. Samples from before a backward clock step followed that row too, and a stream with an unset clock jumped ahead by its uptime.

**Fix.** The new state keeps the previous one's boots and last offset. The last boot continues with that offset. A repeated sample is skipped if its date is after
the last sample's, or if it has none and no dated sample precedes it.

**Cost.** The skipped samples give the new columns no history. The checkpoint has two more optional fields.

**Test.** `test_no_old_sample_becomes_a_new_row` and `test_stream_without_a_clock_continues_its_dates`.

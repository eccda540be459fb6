# A repeated line started the second pass of the repeated hour

**Found by** a model that tested the device. 0.3.0 has it too.

**Symptom.** With local times, one line of 02:05 was written twice. The next forecasts were dated an hour ahead, and
`check-telemetry` refused the finished file.

**Cause.** Any step of 0 or less counted as the end of daylight saving time.

**Fix.** A step of 0 counts only if both neighbors are over half an hour away. A first rule used the whole file, and refused
hourly rows with one stray row. It costs nothing.

**Test.** `test_repeated_line_in_the_repeated_hour_counts_once`.

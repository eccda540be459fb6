# A backward clock step invented a surge in a counter

**Found by** a model that tested the device. 0.3.0 has it too.

**Symptom.** After a step of 1 or 8 hours, the next forecast was 8 or 111 times the load.

**Cause.** The rows that were dated ahead were removed, and the samples around them counted as consecutive. Their increase
held all the traffic of the removed rows.

**Fix.** A sample records that its predecessor was removed, and its increase is missing.

**Cost.** One byte per stored sample, and one missing row per step.

**Limit.** A step of up to one interval equals an early or a repeated sample. Counting a repeated timestamp as a step was
undone: a logger that rewrites each row then had no forecasts (`test_counter_follows_the_last_reading_of_a_timestamp`).

**Test.** `test_backward_clock_step_invents_no_traffic_in_a_counter`.

# A backward clock step invented a surge in a counter

**Found by** a model that tested the device. 0.3.0 has it too.

**Symptom.** After a step of 1 or 8 hours, the next forecast was 8 or 111 times the load.

**Cause.** The rows that were dated ahead were removed, and the samples around them counted as consecutive. Their increase
held all the traffic of the removed rows.

**Fix.** A sample records that its predecessor was removed, and its increase is missing.

**Cost.** One byte per stored sample, and one missing row per step.

**A step of one interval** repeats a timestamp, whose row then had twice its traffic. Counting every repeated timestamp as a step was
undone: a logger that rewrites each row then had no forecasts. Now the increase is missing only if none of the 6 timestamps before it was
repeated, and its rate is over 1.25 times the previous row's. That also removes a real increase of that size in a lone row that is written again.

**Limit.** A step of under one interval gives a sample an early timestamp, and so raises its rate. A sample that really is early, during a
surge, gives the same file. If only the collector's clock steps, or the file is read later, no other input differs, so no rule is right for both
(`test_backward_clock_step_within_an_interval_invents_no_traffic`). The same holds for a step of one interval if rows are often written again.

**Tests.** `test_backward_clock_step_invents_no_traffic_in_a_counter` and `test_logger_that_often_writes_a_row_again_keeps_its_surge`.

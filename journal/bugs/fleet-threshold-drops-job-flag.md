# A high fleet threshold removed a due job's flag

**Found by.** A model that tested the device.

**Symptom.** With `--false-alarms-per-day 0.02`, a due job had a probability of 0.8 and no flag.

**Cause.** Under the fleet's threshold, a device kept its own flag only above 30 times its onset rate.

**Fix.** A row with a due job has the score 1, which every threshold flags and the reported counts include.
The simulator at first dropped those rows when it joined its predictions, which a review of the fix found.

**Cost.** None measured.

**Test.** `test_due_job_keeps_its_flag_under_any_fleet_threshold`, and for the simulator
`test_due_job_keeps_its_flag_under_a_fleet_threshold`.

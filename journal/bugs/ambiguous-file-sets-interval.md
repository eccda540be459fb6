# An ambiguous file voted on the fleet's row interval

**Found by** a model that read the coordinator, and shown by the test below.

**Symptom.** A file with four unlabelled series of 300 s, in two phases, reported 150 s. A majority of such devices would set the
fleet's interval, so that the healthy ones get `other_interval` and nobody trains.

**Cause.** The agent reported the interval of any file with enough rows.

**Fix.** It reports none while its file is ambiguous. Omitting every device with `invalid_file` at the coordinator was
rejected: one invalid row sets that name for a day, and such a device trains. An agent of 0.3.0 still reports its estimate.

**Cost.** None.

**Test.** `test_ambiguous_file_reports_no_interval`.

The same reading found no age limit in the fleet's counts of faults and of agent releases. They stay: both are defined by each
device's last check-in, and a silent agent of an earlier release can return.

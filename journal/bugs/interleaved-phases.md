# A backward clock step to another phase shortened the interval

**Found by** a model that tested the reader's fixes. The model that fixed it found the second cause.

**Symptom.** After a step back by 96.5 intervals in a file of 100 rows, the agent missed rows once the new run overlapped two
thirds of the old one. After a reboot with a clock that was three hours and 37 s behind, the next reboot gave a wrong horizon.

| Cause | Fix |
|---|---|
| Sorted runs of opposite phases have even gaps, so they did not count as overlapping | They do if the usual step in the file's order is the interval of the stored history |
| The history estimated its interval from its sorted rows, in which both runs are interleaved | It uses the forward steps in the order of arrival |

**What stays.** `check-telemetry`, and an agent without a history, have only the file. Two pollers that take turns every 150 s,
exported one after the other, give the same file as one poller with a step to the opposite phase. The first must be read at 150 s
(`test_rows_may_be_sorted_by_another_column`), so `test_backward_step_to_the_opposite_phase_is_named` is expected to fail.

**Cost.** A device that changes from one poller to two such stacked ones reports `wrong_dates`, and reads the last of them.

**Tests.** `test_backward_step_to_the_opposite_phase_keeps_the_interval` and
`test_reboot_after_a_backward_step_to_another_phase_keeps_the_horizon`.

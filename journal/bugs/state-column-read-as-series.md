# A column that changes at a reboot was read as several series

**Found by** a model that tested devices, with a real agent.

**Symptom.** After two quick reboots that changed `channel`, or one with a late clock, the agent printed no more forecasts, and
a restart exited with 1. The first case came from [an earlier fix](undetected-series.md). 0.3.0 refused 23 of the 42 test
files of the second kind, and that fix made it 42.

**Cause.** The detection accepted two short gaps anywhere, or a few overlapping rows, as the same period.

**Fix.** Labels with their own grids must take turns. Rows with which a label briefly overlaps the one that it outlasts do not count.
In 9,000 random single series with boots of 30 to 400 rows, refusals fell from 2,593 to 10.

**Cost.** Of 900 random exports with partial series of up to 300 rows, one after the other, 692 are refused instead of 711. The
others have the rows of a clock step, and are read as one. A first version without a minimum length of the earlier run also
missed series of 4 to 10 rows. The fix also [merged two devices](overlapping-devices-merged.md), and was narrowed for that. These
figures are from before then.

**While the clock is late.** Until the new label had three rows beyond the old one, the agent still gave no forecast and exited at a
restart. A device that has earlier rows now follows the new label at once, and remembers that step while it runs. The step is refuted if
the old label continues, below the new one or, in a rewritten export, above it. In 200 generated files with 399 boots, each with a late clock, polls
that named several series fell from 1,796 to 201 of 9,217 (0.3.0: 2,333), and such starts from 35 to 10 (0.3.0: 34).
The cost: the first rows of a true second series that starts in the past can get forecasts, until the first series continues.

**What stays ambiguous.** An agent that starts when both labels end together, or after a long overlap, sees an export of two series.
Its error names `state_columns`.

**Test.** `tests/telemetry/test_state_columns.py`.

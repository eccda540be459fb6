# A column that changes at a reboot was read as several series

**Found by** a model that tested devices, with a real agent.

**Symptom.** After two quick reboots that changed `channel`, or one with a late clock, the agent printed no more forecasts, and
a restart exited with 1. The first case came from [an earlier fix](bug-undetected-series.md). 0.3.0 refused 23 of the tester's 42
files of the second kind, and that fix made it 42.

**Cause.** The detection accepted two short gaps anywhere, or a few overlapping rows, as the same period.

**Fix.** Labels with their own grids must take turns. Rows with which a label briefly overlaps the one that it outlasts do not count.
In 9,000 random single series with boots of 30 to 400 rows, refusals fell from 2,593 to 10.

**Cost.** Of 900 random exports with partial series of up to 300 rows, one after the other, 692 are refused instead of 711. The
others have the rows of a clock step, and are read as one. A first version without a minimum length of the earlier run also
missed series of 4 to 10 rows. The fix also [merged two devices](bug-overlapping-devices-merged.md), and was narrowed for that. These
figures are from before then.

**Open.** Until the new label has three rows beyond the old one, the file equals an export with a short second series, so it stays
ambiguous. Boots of at most 8 rows with a late clock are refused as before.

**Test.** `tests/telemetry/test_state_columns.py`.

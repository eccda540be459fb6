# One row at boot gave forecasts a wrong horizon

**Found by.** A model that tested the forecasts.

**Symptom.** A row 40 s before the first tick made five forecasts name a time 120 s ahead instead of 900 s, from
persistence, and a due job was missed.

**Cause.** The interval was the 20% quantile of the file's gaps, which is the shortest one until there are six. The
stored rows were then put on that grid.

**Fix.** The stored rows' interval applies until 12 gaps of the file confirm another. The follower does this, so the
horizon, the freshness timeout and the counts all get the same interval. Without a history, a single short gap no longer
outweighs a repeated one.

**Cost.** A real change of the interval at a reboot is followed 12 rows later. Forecasts start one row sooner.

**Test.** `test_row_at_boot_changes_neither_the_horizon_nor_the_source`.

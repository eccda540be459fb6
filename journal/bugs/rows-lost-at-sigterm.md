# SIGTERM lost the newest telemetry rows

**Found by.** A model that tested the device.

**Symptom.** A row written just before SIGTERM was missing from the history. After a row with an unset clock, so was
every row since the last hourly save.

**Cause.** The shutdown saved the last poll's rows, which follow the last row's clock.

**Fix.** It reads the file once more, and a long step of the clock saves the earlier rows first.

**Cost.** None.

**Test.** `test_shutdown_stores_every_row`.

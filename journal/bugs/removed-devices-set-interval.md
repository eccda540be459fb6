# Removed devices set the fleet's row interval

**Found by** a model that looked for stalls. Three pilot units with 60 s rows were switched off, and two live devices with
300 s rows got `cannot_train` until the pilot was revoked.

**Cause.** The median counted every unrevoked device that had ever reported an interval.

**Fix.** It omits quarantined devices, and those that have been silent for 16 of their contact periods. Without any other
device, the stored interval stays. Counting only connected devices was rejected: after a short outage, the first device to
return would decide.

**Cost.** Live devices still wait for those 16 periods.

**Test.** `test_only_removed_devices_stop_setting_the_row_interval`.

# A move or a device's sharing `none` from 0.4.0 did not outlast a restore

**Found by** a model that tested the fix for [restrictions](../restrictions.md). It was a known issue.

**Symptom.** 0.4.0 moved a device, or enrolled it again with `--sharing none`. After the upgrade, the restore of an earlier backup undid that.

**Cause.** The first start recorded the settings that were in force, but no placements.

**Fix.** That start also leaves a marker. The nodes then scan the device records in the background, and record each valid device that has moved, has a renamed site or
shares nothing. These placements have the serial 1, so every later command supersedes them, also one during the scan. A cluster that starts empty has no marker,
because the records of a restore may be older than another backup's.

**Cost.** One scan that decodes every record, and about 70 bytes for each such device. Disks that are lost before the upgrade have left no trace of the change.

**Test.** `test_placement_of_an_earlier_release_is_recorded`.

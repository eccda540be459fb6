# A late export moved to the second pass of a repeated hour

This follows [an earlier fix](repeated-hour-after-reboot.md).

**Late exports.** A model that tested the use of the modification time found that, after a restart, an export that is an hour late moved to
the second pass although it repeated stored rows. That time now moves only a file whose rows are all new
(`test_late_export_that_repeats_stored_rows_stays_in_the_first_pass`).

# A unit that waited for its enrollment stored no telemetry

**Found by.** A model that tested the device.

**Symptom.** With an unregistered factory key, `state/history` did not exist after 600 rows and SIGTERM.

**Cause.** The first boot gave its host a storage in memory, and dropped the host without saving.

**Fix.** A state directory without an owner now takes those rows, and the host saves before it is dropped. The `unit`
file binds them to the factory key, so a clone of a booted image does not inherit them. A directory that has an owner
still waits in memory, because only the enrollment shows whether the rows may be mixed with that owner's.

**Cost.** None.

**Test.** `test_unit_stores_its_rows_while_it_waits_for_its_enrollment`.

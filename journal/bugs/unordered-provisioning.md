# A late request undid `provision` and `replace-device`

**Found by.** A model that read the fixes of the operator's commands.

**Symptoms and causes.** Both commands omitted the rows that were already registered. Those had no entry in the log of
changes, so a delayed request then moved the device to another site, or replaced its unit. `replace-device` also counted as
independent of other devices' enrollments, so a delayed row with a new ID revived the key that it had revoked.

**Fix.** Every row is sent. A replacement belongs to no group of independent requests.

**Cost.** An unchanged inventory of 40,000 rows takes 7.3 to 7.6 s instead of 2.1 to 2.7 s (three nodes on three busy
cores, two runs each), and adds a log entry per batch. Like `enroll`, it conflicts with a concurrent command for one of its devices.

**Tests.** `test_row_that_is_already_registered_supersedes_a_delayed_request` and
`test_delayed_row_does_not_revive_the_key_of_a_replaced_unit`.

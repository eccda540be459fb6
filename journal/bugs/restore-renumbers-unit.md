# After a restore, a later unit's `model_version` fell to 0

**Found by.** A model that tested the operator's commands. 0.3.0 has it too.

**Symptom.** A unit was provisioned after the backup. After the restore and a `provision` with the grown inventory, its
`model_version` went 0, 1, 2, 0, although `docs/backup.md` promises an increase. It also deleted its residual.

**Cause.** The device number depends on the order of the rows. The agent takes another number for another enrollment, and deletes its state.

**Fix.** If its factory key gives it the same ID with another number, the agent saves its next version number in `state/successor`
before the credential. The new enrollment starts at that offset.

**Cost.** One more small state file on such a unit.

The residual has [its own entry](renumbered-unit-loses-residual.md).

**Tests.** `test_version_increases_if_a_restore_renumbers_a_unit`, `test_another_id_or_tier_after_a_restore_is_another_enrollment`.

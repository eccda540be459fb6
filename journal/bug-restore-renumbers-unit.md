# After a restore, a later unit's `model_version` fell to 0

**Found by.** A model that tested the operator's commands. 0.3.0 has it too.

**Symptom.** A unit was provisioned after the backup. After the restore and a `provision` with the grown inventory, its
`model_version` went 0, 1, 2, 0, although `docs/backup.md` promises an increase. It also deleted its residual.

**Cause.** The device number depends on the order of the rows. The agent takes another number for another enrollment, and deletes its state.

**Fix.** If its factory key gives it the same ID with another number, the agent saves its next version number in `state/successor`
before the credential. The new enrollment starts at that offset.

**Cost.** One more small state file on such a unit.

**Still open: the residual.** A unit that `replace-device` has revoked and reused under the same ID gets the same response.
Its old record may have acknowledged the pending update, so keeping the state could apply that update twice. A gateway could tell the
cases apart by the record of the request's old number, and say so in a new field of `IssuedCredential`. That change of the protocol
has not been tried. The restore also loses every acknowledged update of such a unit.

**Tests.** `test_version_increases_if_a_restore_renumbers_a_unit`, and the expected failure after it.

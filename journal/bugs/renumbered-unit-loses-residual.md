# A unit lost its residual if a restore gave it another device number

**Found by.** A model that tested the operator's commands. It was the open part of [an earlier bug](restore-renumbers-unit.md).

**Symptom.** A unit was provisioned after the backup, and again after the restore, in another order. Its agent logged
`lost the state file 'update'`, and its sequence went 4, 0, 1.

**Cause.** A unit that `replace-device` has reused under the same ID got the same response. Its revoked record may have acknowledged
the pending update, so the agent deleted the state in both cases.

**Fix.** `IssuedCredential.is_renumbered` says that no other record of that ID can hold an update of the unit. The gateway checks
the records with its factory key, and that of the request's number if it has no key. The cluster must also be restored or have met the
device, which excludes a rebuilt one. If the ID and the tier are its own, the agent names its old secret's digest in `state/successor`
before it writes the credential. The state then stays, and joins the epoch like that of any other device: the sequence goes 4, 5, 6.

**Rejected.** Checking only the record of the request's number. After a first renumbering, the request no longer names the record that
a later backup holds, so an acknowledged update could be sent again. A plain flag in `successor`: the file outlasts other
enrollments, whose state must not be kept.

**Cost.** Two optional fields: 2 bytes in that response, and a digest in `successor`. The gateway reads two more keys in the same request.
An agent or a gateway before 0.3.1 ignores or lacks the field, and the state is deleted as before.

**Left open, and later removed by [a unit ID](../unit-identity.md).** A unit that was revoked and reused under the same ID has a second record with its key. If the backup predates the
reuse, the gateway cannot tell to which of the two enrollments the state belongs.

**Tests.** `tests/credentials/test_unit_identity.py` and
`test_update_log_stays_if_a_restore_renumbers_a_unit`.

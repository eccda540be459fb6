# A renamed site erased the stored telemetry

**Found by.** A model that read the journal.

**Symptom.** Enrolling a device again with a new site name, and installing the files, deleted `history`. For a
provisioned unit, the next factory enrollment did.

**Cause.** Any change of the location digest counted as a move to another customer.

**Fix.** A device cannot tell a renaming from a move, but the operator can: a move now needs a new enrollment (a
revocation first), as it already did for provisioned units. Within one enrollment nothing is deleted.

**Cost.** An upgrade step for the move procedure.

**Replaced.** That default left a moved unit with the previous owner's rows. A rename now needs `--rename-sites`: see
[unit identity](../unit-identity.md#moves).

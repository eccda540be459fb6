# A unit of 0.1.0 kept its state in another cluster

**Found by** a model that read [an earlier fix](repeated-enroll-deletes-state.md), which caused it. 0.3.0 deleted that state.

**Symptom.** With the files of another cluster of 0.1.0 that had the same device number and ID, the agent kept its residual,
model and telemetry.

**Cause.** A secret of 0.1.0 has no enrollment ID, so `owner` identified the enrollment by the number and the ID alone.

**Fix.** `owner` also covers the gateway authority, which differs between clusters. `remove-node` rotates that too, so
`enroll` gives such a device the digests of its earlier secrets, in the file `secret-digests`. The state stays if its owner is
among them. That also works with an `owner` that 0.3.0 wrote. Comparing addresses was rejected: a rebuilt cluster has the
same ones, and a moved one has others.

**Cost.** A new file of 16 bytes for each rotation, and a new field in the enrollment's response. If the command or the node is
of 0.3.0, a device that has missed both rotations loses its state, as it did in 0.3.0.

**Tests.** `test_device_of_the_first_release_takes_no_state_to_another_cluster`, whose second cluster now has its own
authority, and `test_device_of_the_first_release_identifies_its_cluster_after_rotations_that_it_missed`.

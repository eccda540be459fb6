# A repeated `enroll` deleted a device's state

**Found by** a model that tested the operator's tools. 0.3.0 has it too.

**Symptom.** After a repeated `enroll`, the agent deleted its residual, model and stored telemetry as those of an earlier
enrollment. That took a device of 0.1.0 and a rotation of the cluster secret, or an earlier use of the factory key.

**Cause.** `owner` identifies an enrollment by its secret or its ID. Devices of 0.1.0 have no ID, and each use of a factory key
draws a new one. Only `renewal` had the new secret.

**Fix.** The state also stays if the installed credential matches the renewed secret of its owner.

That missed a device of 0.1.0 that `remove-node` had locked out, so `owner` now identifies such a device by its number and ID.

That let a unit [keep its state in another cluster](state-kept-in-another-cluster.md), which is fixed too.

**Cost.** One more file is read when the credential has changed.

**Tests.** `test_repeated_enrollment_keeps_the_state_after_a_renewal`,
`test_device_of_the_first_release_is_identified_by_its_number_and_id`.

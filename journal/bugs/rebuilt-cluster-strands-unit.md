# A unit refused a cluster that was rebuilt without a backup

**Found by.** A model that tested for stalls.

**Symptom.** A unit that had followed `replace-model` got a new secret, and then refused epoch 0 for good.

**Cause.** The same inventory gave it the same number and tier, so it kept its state, including the epochs that it had
left.

**Fix.** A gateway in epoch 0 says if it has had no check-in of the device. That, or another device ID, is another
enrollment. A cluster that has met the device, such as the one from before a restore, is still refused.

**Cost.** `IssuedCredential` has a new field. The unit drops its residual of the lost cluster, and `model_version`
starts again.

**Test.** `test_unit_that_left_epoch_0_trains_in_a_rebuilt_cluster`.

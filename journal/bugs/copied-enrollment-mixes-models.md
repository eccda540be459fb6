# A copied enrollment made the old model's state count as the new one's

**Found by** a model that tested the device. After `replace-model`, it enrolled a device again into a new directory, and
copied that over the device's. The agent then used the old lattice on the new version 0, as a trained model, and kept the
old residual.

**Cause.** The enrollment's `state/epoch` names the cluster's model. It overwrote the only record of the model that the
shells and the residual belong to.

**Fix.** `version-offset` has a copy of that digest, which applies if `epoch` is missing or is as an enrollment writes it.

**Cost.** Every device has that file after its first contact. State that no agent of this release has confirmed has no copy.
The list of the epochs that the device has left is still lost with `epoch`.

**Test.** `test_copied_enrollment_does_not_adopt_the_state_of_the_old_model`.

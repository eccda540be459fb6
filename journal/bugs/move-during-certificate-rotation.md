# `init --from` during a rotation of certificates wrote an unusable cluster

**Found by.** A model that tested the operator's commands. 0.3.0 has it too.

**Symptom.** A node was lost for good in the third step of `rotate certificates`. `init --from` exited with 0, but `restore` on the
new nodes failed with "certificate signature failure". After a loss in the second step, the moved cluster could not rotate its certificates.

**Cause.** A rotation replaces the directory's authorities in those steps, and their keys only at its end. `init` copied new
authorities with old keys.

**Fix.** From the second step on, `init` copies the staged authorities with their keys, which finishes the rotation for the new nodes.
Before it, no device has the new authority, and the old keys still fit. Refusing the move was rejected: the rotation cannot
be finished without the lost node.

**Cost.** Clients need the new `operator_authority.pem`, as after any finished rotation.

**Test.** `test_move_during_a_rotation_has_the_keys_of_its_authorities`.

# Damaged initial weights counted as trained

**Found by.** A model that damaged `models/NAME/initial_weights.npy`.

**Symptom.** `is_trained` stayed true after the gateway had refused the digest, and `get_weights` returned the damaged values.

**Cause.** Only `enroll` stores the cluster's digest with the files. Without one, any digest passed. A provisioned image and a lost state have none either.

**Fix.** Initial weights from files are usable only once the cluster's digest is known. Recording the digest of a refused offer would have left the time before
the first contact, and would mark the state as the new model's.

**Cost.** Such a device uses its pretrained version 0 from its first accepted check-in on, which directly follows the announcement or the first boot.

**Test.** `test_initial_weights_of_an_added_model_need_a_confirmed_digest` and `test_initial_weights_without_an_enrolled_digest_are_not_trained`.

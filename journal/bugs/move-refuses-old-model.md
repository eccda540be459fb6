# `init --from` refused a running model

**Found by.** A model that tested the operator's tools.

**Symptom.** A cluster of 0.1.0 with an own LSTM could not be moved.

**Cause.** The conventions for new manifests were applied to a model that must keep its digest.

**Fix.** They are skipped for a move.

**Cost.** None.

**Test.** `test_model_that_no_new_cluster_may_have_is_moved_unchanged`.

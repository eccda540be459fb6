# An intact single node told the operator to empty its data directory

**Found by** three models that tested or reviewed release 0.4.0.

**Symptom.** After three more pins or tags than there were versions, a single node refused to start, and advised a restore. The restored node failed again.
A `remove-model` during the node's blob check gave the same advice.

**Cause.** The start read the serial in a `saved` blob's key as a model version. The blob check read a model's version records, and then no head, so it
required expired blobs. Behind both: four functions each kept their own list of the kinds of blobs.

**Fix.** The start compares only kinds that are numbered by version, and a model without a head needs no blob. All lists now derive from
[one table](../blob-kinds.md). The refused directories open unchanged.

**Cost.** None.

**Tests.** `test_single_node_starts_after_more_tags_than_versions` in `tests/cluster/test_preflight.py`, and
`test_model_that_is_removed_during_the_listing_needs_no_blob` in `tests/coordinator/test_added_models.py`.

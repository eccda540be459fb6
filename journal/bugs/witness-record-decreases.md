# A lagging voter lowered a non-voter's record

**Found by** a model that tested the core.

**Symptom.** One voter lagged, and the other two returned with old disks. The cluster started, and the head went from version
34 to 19, although a non-voter ran throughout.

**Cause.** The non-voter stored the commit index of the first voter that answered, also if it was lower.

**Fix.** It asks all voters, and takes the highest index. Only the answers of a majority lower the record, which
`recover --accept-data-loss` needs.

**Cost.** One request to each voter every 5 s, instead of one in all.

**Test.** `test_only_a_majority_lowers_the_record_of_a_non_voter`.

# A stopped voter advised a restore while the cluster was healthy

**Found by** a campaign run, in which a voter that had just been removed said `too many disks are lost` for 0.2 s.

**Cause.** A voter without a running etcd compares a non-voter's record with all voters' reports. A running voter's report
still has the log of its start, which the record soon exceeds. So any stopped voter could give that advice until it rejoined.

**Fix.** No record is newer than a running voter. That voter reports again when it stops, and the comparison is then repeated.

**Cost.** None.

**Test.** `test_record_of_a_non_voter_is_no_conflict_while_voters_run`.

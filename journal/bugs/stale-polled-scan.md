# An old scan of the fleet passed for a fresh one

**Found by** a model that reviewed the code.

**Symptom.** A leader lost its lease during a long scan. In its next term, hours later, it could plan the quorum from that scan.

**Cause.** The result expired 60 s after the end of the node's last scan of any kind, which a status request renews.

**Fix.** It expires 60 s after its own end.

**Cost.** None.

**Test.** `test_old_result_of_a_long_scan_is_not_renewed_by_another_scan`.

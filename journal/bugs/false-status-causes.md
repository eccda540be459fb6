# `status` named wrong causes

Found by models that tested the dashboard and stalls. Stale telemetry, a raised budget and the cluster's own outage got
advice for other faults. Training hours hid a dead device that the quorum needed. A late version had no time, a device
showed the version before its download, replaced and quarantined devices counted twice, and a search for a lone
diacritic gave status 500.

**Cause.** The classifier lacked those activities, the stall's cause was the largest group whatever the quorum, and the
index took an empty pattern.

**Fix.** Three new activities, for which the leader records its last outage in the clock's record. With a fixed quorum,
a cause must be able to supply it together with the milder ones. The scan finds when the quorum is due, and drops
replaced records.

**Cost.** The index takes 13 bytes for a device instead of 9. A site that fails during the cluster's outage is named
only after the backoff.

**Not fixed.** One restored meter and a reordered check-in send the same message, and a device that failed transfers
have stopped sends none, so the diagnosis names them only as possibilities.

**Tests.** `tests/operations/test_device_causes.py`, `tests/operations/test_cluster_outage.py`.

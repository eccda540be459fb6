# The cluster's own outage raised the automatic quorum

**Found by** a model that tested the core. After a stop of 35 s, the quorum of 30 devices rose from 12 to 15, and stayed there
although all 30 trained.

**Causes.** Devices in their backoff counted as missing from the peak. The new leader could also scan before it had recorded
the outage. And a round that reached the raised quorum started no scan.

**Fix.** Devices whose silence the outage explains neither start nor end the wait for a remnant. The leader drives no round
until the outage is recorded. While training waits, each deadline has a scan.

**Cost.** The first devices that return can train alone until the others' backoff ends: for twice the outage, and at most
8 hours. An outage under 30 s is not recorded, so with rounds under 15 s it can still raise the quorum until the next scan.

**Tests.** `test_outage_of_the_cluster_does_not_make_training_wait`, `test_wait_ends_when_a_round_reaches_the_raised_quorum`.

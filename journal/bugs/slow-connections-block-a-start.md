# Running voters waited for each other without end

**Found by** a campaign run on a starved machine, and reproduced with delayed links.

**Symptom.** After a power loss all three voters ran, and each reported `waiting for` the other two for over 120 s.

**Cause.** A request to a peer had 1 s, including the TCP and TLS handshakes. A timeout closed the connection, so the next
request needed the handshakes again.

**Fix.** A late GET continues for up to 4 s, so that the next poll finds an open connection. Its answer is discarded,
because an agreement must not use an old report. Requests that are sent only once get the 4 s themselves: those for a
non-voter's record, for the voters' credentials, and of `cluster recover`. A longer timeout for every poll was rejected,
because each poll would then wait that long for a paused voter.

**What remains.** With a round trip of 0.54 s between all voters, they now agree and start etcd, but were not ready after 150 s. With
0.3 s they were ready after 80 s, on a machine with a load of 120.

**Cost.** Up to four open connections to a silent peer. A silent non-voter delays a cold start by 4 s instead of 1 s.

**Test.** `tests/cluster/test_slow_connections.py`.

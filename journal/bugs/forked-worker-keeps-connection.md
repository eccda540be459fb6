# A forked worker kept a closed connection open

**Found by** a model that tested the device library: after a trainer had forked, an outage of 110 s added about 10.6 kB that the
meter missed. The budget held in its runs.

**Cause.** The kernel resets a connection only when the last copy of its descriptor is closed. Until then it retransmits.

**Fix.** A forked process closes its copies of the agent's sockets.

**Cost.** None measured.

**Test.** `test_forked_worker_does_not_keep_a_closed_connection_open`.

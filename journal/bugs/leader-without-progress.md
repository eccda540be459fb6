# A leader that made no progress kept the lease

**Found by** a model that tested storage. With the leader's packets to the other nodes' blob ports dropped, no version was
published for 120 s. The leader renewed its lease, and every node was ready.

**Cause.** Only a slow node released the lease, and slowness needs the peers' reports, which use that port. Isolation
needs etcd to fail too. A failing step was repeated without a limit, and an `OSError` in it ended the controller.

**Fix.** A leader whose step has failed throughout 10 renewals releases the lease, whatever the error, and for 60 s lets
the others try first. Renewals are counted instead of seconds, so that a lost quorum does not move the leader afterwards.
Separately, a node whose probes take over 0.7 s asks the others for their status. If too few for a blob answer three times
in a row, it is unready, refuses devices like an isolated node, and gives up the lease like a slow one.

**Cost.** If a step fails on every node, the lease moves about every 10 s, and each leader replays. A single node then has
no leader for 3 s at a time. A node without blob links also refuses the check-ins that it could have answered.

**Tests.** `tests/coordinator/test_leader_progress.py`, `tests/cluster/test_readiness.py`.

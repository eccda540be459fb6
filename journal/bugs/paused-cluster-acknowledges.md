# A paused cluster acknowledged updates

**Found by** a model that followed the operator's procedures. A device was off with a pending update during `pause`,
and returned after the backup of a move. Its update was acknowledged, and was not in the restored cluster.

**Cause.** An assignment is valid while its version is open, and a paused cluster never closes one. The verdict ignored
the pause.

**Fix.** While the fleet or the device's site is paused, a new update is refused, and returns to the residual. A
gateway's transaction also compares the settings, so an upload that was decided before the pause cannot commit after it.
A grace period of one round was considered: it makes the guarantee depend on a leader and on the operator's timing.

**Cost.** The uploads of the devices that are training at a `pause` are wasted once. A change of the settings makes
gateways decide the requests in progress again.

**Tests.** `test_paused_cluster_refuses_the_updates_of_earlier_assignments`,
`test_upload_that_races_with_a_pause_is_refused`.

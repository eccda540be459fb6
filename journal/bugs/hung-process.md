# A hung child process was never restarted

**Found by** a model that paused a gateway.

**Symptom.** The node lacked that gateway, its operator port, its blobs or its vote until an operator restarted it.

**Cause.** The supervisor and the member process waited only for exits.

**Fix.** Each service's event loop increments a shared counter every 5 s. After 60 s without a change, the supervisor kills
the process. For etcd, the member process watches the CPU time. Time in which the parent was paused too does not count, and
a process that waits for a disk in the kernel is left alone.

**Rejected.** A request as etcd's sign of life: it also fails during a partition or while etcd loads a large database.

**Cost.** One wakeup per process every 5 s. A hung member process takes its etcd with it, as in a crash. A single stuck task or
thread in a process that otherwise runs is not detected.

**Test.** `tests/cluster/test_hung_processes.py`.

# The forked worker of a killed agent keeps its directory locked

**Found by** a model that tested the device library. After SIGKILL, each start failed with "another agent is running" while a
worker that the agent had forked was alive. 0.3.0 does the same. Nothing is lost.

**Cause.** A forked process shares the lock, and only a clean exit releases it for both.

**Fix.** Each forked process closes its copy of the lock. `run_agent` in a forked process takes it again, so a daemon is still
protected, and is refused if another agent runs. The processes of one agent share the `flock`, and a start needs it exclusively, as
in earlier releases. An open file description lock on a random byte tells one agent's processes from another's.

| Rejected without a run | Reason |
|---|---|
| Only closing the descriptor at a fork | A program that daemonizes inside `open_agent` would run without a lock |
| POSIX record locks | The same. They also end when the process closes any descriptor of the path, and ignore an older agent's `flock` |
| An exclusive lock in `run_agent` | Refuses a child whose parent waits for it inside `open_agent`, which worked |

**Cost.** A program that daemonizes inside `open_agent` has no lock from its parent's exit until it calls `run_agent`. Each fork
reads the meter. A worker that C code forks without Python's fork handlers keeps the lock.

**Tests.** `test_worker_of_a_killed_agent_does_not_keep_the_directory_locked`, which now waits until the worker runs,
`test_forked_process_that_runs_the_agent_locks_the_directory`, `test_forked_process_does_not_run_beside_another_agent`,
`test_agent_and_the_lock_of_an_earlier_release_exclude_each_other`.

A later bug: [a daemon ran with outdated state](daemon-has-old-state.md).

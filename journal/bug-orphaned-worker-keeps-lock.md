# The forked worker of a killed agent keeps its directory locked

**Found by** a model that tested the device library. After SIGKILL, each start failed with "another agent is running" while a
worker that the agent had forked was alive. 0.3.0 does the same. Nothing is lost.

**Cause.** A forked process shares the lock, and only a clean exit releases it for both.

**Open.** Closing the descriptor in each forked process was rejected without a run: a program that daemonizes inside `open_agent`
would lose its lock, and two agents could then write one state.

**Test.** `test_worker_of_a_killed_agent_does_not_keep_the_directory_locked` is expected to fail.

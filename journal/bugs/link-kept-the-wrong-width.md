# The link kept the wrong width after hook failures, a radio's restart or SIGHUP

**Found by.** Models that used the agent as a network engineer would.

**Symptom.** After 30 s of hook failures, or a restart of the radio, the output had one width and the link another, until the decision changed.
SIGHUP left the link wide.

**Cause.** The runner gave up after three retries, and took its last successful call for the link's state. Only SIGTERM and SIGINT ran the
cleanup. At the exit, a running call was killed after 1 s, although its switch could still finish after the last call.

**Fix.** Retries have no limit, and at most 16 s between them. A call is repeated when an interface or its control socket is created again, and every
45 s. Every terminating signal that Python can handle is forwarded as SIGTERM. The exit waits for a running call, and then sets the default width.

With a real agent and a mock of hostapd, one run each, the link had its width again after 1.0 s (hostapd's restart), 3.8 s (a failing hook),
26.2 s (a hook that began to hang just before the fault ended) and 45.2 s (a reset that the agent cannot see, just after a call).

**Cost.** One call of the hook every 45 s, so a hook must not disturb a link that has the width. An exit can take two hook timeouts.

**Test.** `test_width_hook.py`, `test_termination.py` and `test_hangup_leaves_the_default_width`.

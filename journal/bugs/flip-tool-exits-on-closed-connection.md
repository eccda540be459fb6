# The bit flip tool exited when a gateway closed a connection

**Found by** a model that ran `tools.bit_flips`, which ended with `RemoteDisconnected`.

**Cause.** The tool's devices repeated a request only after status 503. An agent also repeats it after a failed connection.

**Fix.** They repeat it after a connection error too, within the same timeout. The last attempt's error is raised.

**Test.** `test_tool_repeats_a_request_whose_connection_fails`.

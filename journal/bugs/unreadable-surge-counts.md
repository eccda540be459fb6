# An unreadable `surges` file was never read again

**Found by** a model that tested the device. After one I/O error at the start, nothing was logged, and no counts were
saved until a restart.

**Cause.** Only the constructor read the file, and it suppressed the error.

**Fix.** The runner calls `Host.load_state` before each attempt, as it reads the agent's own files. So the device sends
nothing and counts no rows while the file is unreadable.

**Test.** `test_unreadable_surge_counts_are_logged_and_read_again`.

**Cost.** No contacts while the file is unreadable.

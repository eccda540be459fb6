# SIGHUP left the cluster directory of `simulate` behind

**Found by** a model that tested the device. A closed terminal ended the run without its cleanup.

**Cause.** SIGHUP had no handler.

**Fix.** It is handled like SIGTERM, unless it is ignored, as with `nohup`.

**Test.** `test_signal_ends_a_simulation`.

**Cost.** None known.

# A forked worker kept the agent's lock

**Found by** a model that tested the device library.

**Symptom.** After a trainer had forked a lasting worker, the same program's next `open_agent` raised "another agent is running".

**Cause.** Closing a descriptor releases its `flock` only once every copy is closed.

**Fix.** The process that took the lock releases it. It costs nothing.

**Test.** `test_forked_worker_does_not_keep_the_directory_locked`.

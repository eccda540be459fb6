# A start on read-only flash forgot the announced address

**Found by.** A model that tested the device agent.

**Symptom.** The agent used a retired address until its next restart.

**Cause.** It chose one directory for `addresses` and `renewal` at its start, by what was writable then.

**Fix.** `EnrollmentStorage` reads from both directories, and selects one for each write. A first boot also uses
announced addresses now.

**Cost.** None.

**Test.** `test_announced_address_survives_a_remount`.

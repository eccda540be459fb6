# Damaged `surges` and `download-N` files were not logged

**Found by** a model that tested the device. Both were discarded silently, although the documentation says that a
damaged file is logged.

**Cause.** Neither reader had the agent's observer.

**Fix.** Both report to it. A download that loses only its later frames, as after a power loss, still resumes silently.

**Test.** `test_damaged_file_is_logged`.

**Cost.** One log line per damaged file.

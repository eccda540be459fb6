# A version that damage had left started to serve during the download of a pin

**Found by** a model that read the fix of [an unnamed served version](device-serves-unnamed-version.md). It showed in a test of the agent, not on separate processes.

**Symptom.** A device served the head, version 5, until damage to its log left version 3, which it rightly did not use. A reply pinned version 2 and was cut
after the part that leads to the head. The device then served version 3, which no reply had named and a rollback may have undone.

**Cause.** The first assignment recorded the shell's version as the one in use, although it was outdated. Its copy became usable once the shell had moved on.

**Fix.** Such a device has version 0 until the named one arrives. That costs nothing.

**Test.** `test_version_that_damage_has_left_does_not_serve_during_the_download_of_a_pin`.

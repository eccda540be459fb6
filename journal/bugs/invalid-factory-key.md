# An invalid factory key blocked a valid secret

**Found by.** A model that tested for stalls.

**Symptom.** After one status 401, a device with an empty `factory.key` never sent again.

**Cause.** It chose the key because the file existed, and then failed before each request, so no further 401 changed the
choice.

**Fix.** An unusable key is logged, and counts as absent.

**Cost.** None.

**Test.** `test_unusable_factory_key_does_not_block_the_secret`.

# A lost response hid that a revoked key was valid again

**Found by.** A model that discarded the first response to each change.

**Symptom.** `provision` and `replace-device` exited with 0, without their notice.

**Cause.** Only the attempt that wrote the record reported the reuse.

**Fix.** A batch with a revoked key is first sent as a dry run, which names the reused keys.

**Cost.** One request for each such batch. A command that is interrupted after its change still prints no notice.

**Test.** `test_reuse_of_a_key_is_reported_after_a_lost_response`.

# A stale `site-sharing` file overrode a new enrollment's `none`

**Found by.** A model that read the privacy guard.

**Symptom.** A unit whose site had once resumed sharing sent one full check-in after it was enrolled at a site with the sharing `none`.

**Cause.** The file always superseded `credential.json`, also a newer one.

**Fix.** The file has a digest of the enrollment's number, location and setting. It lifts the `none` of only that enrollment.

**Cost.** An optional field. If a file of an earlier release has lifted an enrolled `none`, the first check-in after the upgrade is restricted.

**Test.** `test_none_of_a_new_enrollment_overrides_the_stored_site_setting`.

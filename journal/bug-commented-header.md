# A later header behind `# ` was skipped

**Found by.** A model that tried files as other programs write them.

**Symptom.** With the columns swapped below such a header, both had the same mean, and a device forecast its client
count. An inventory enrolled a site as a device.

**Cause.** Only the first header escaped the comment filter.

**Fix.** A comment that names two columns of the current header is tried as a header. It stays a comment directly below
a plain header. An inventory with a later header that moves a column is refused.

**Cost.** None.

**Test.** `test_later_header_behind_a_comment_marker_applies` and `test_later_header_with_another_order_is_refused`.

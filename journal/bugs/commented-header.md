# A later header behind `# ` was skipped

**Found by.** A model that tried files as other programs write them.

**Symptom.** With the columns swapped below such a header, both had the same mean, and a device forecast its client
count. An inventory enrolled a site as a device.

**Cause.** Only the first header escaped the comment filter.

**Fix.** A comment that names two columns of the current header is tried as a header. It stays a comment directly below
a plain header. An inventory with a later header that moves a column is refused.

A model that tested this fix found two gaps. A repeated header, as in a rotated file, did not count as a plain header, so
a description below it ended the forecasts. And a later header that shared only the timestamp was still skipped. In a
file whose header is behind `# `, one shared name is now enough if the cells are single words.

**Cost.** A comment between rows that reads as a header is now taken for one.

**Test.** `test_later_header_behind_a_comment_marker_applies`, `test_later_header_with_another_order_is_refused`,
`test_comment_below_the_header_of_a_rotated_file_stays_a_comment` and
`test_commented_header_that_shares_only_the_timestamp_applies`.

A later bug: [a line of types replaced a commented header](types-replace-commented-header.md).

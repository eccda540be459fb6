# The second of two headers at a file's start can be ignored

**Found by** a model that tested the fixes of [torn rows](torn-row-as-header.md) and [lines of types](types-replace-commented-header.md), which caused it.

**Symptom.** The file is refused if the second header adds a first column, or if both are commented, have equal cell counts and share only the timestamp. 0.3.0 reads both.

**Cause.** The first line equals a torn row before a repeated header, and the second one a description below a header.

**Failed attempt.** Letting the next row and the requested columns choose the header gave 5,862 of 9,000 correct readings against 4,702.
But 11 got worse, five of them with wrong values instead of an error.

**Open.** The fixes stay, because the old bugs gave wrong readings.

**Test.** `test_second_of_two_first_headers_applies` is expected to fail.

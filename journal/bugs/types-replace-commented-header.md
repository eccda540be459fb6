# A line of types replaced a commented header

This follows [an earlier fix](commented-header.md).

**Regression.** A model that reviewed forecasts found that `# timestamp,float,int` replaced the commented header directly above it. A line there with
as many cells, which shares only the timestamp, is a comment again, as in 0.3.0 (`test_types_below_a_commented_header_stay_a_comment`).

**Still open.** A comment between rows that lists column names can count as a header, unlike in 0.3.0. The file is refused if a needed name differs
(`test_comment_between_rows_may_describe_the_columns`, expected to fail). A renamed column gives the same file.

**Failed attempt.** For this bug and [two first headers](two-first-headers.md), letting the next row and the requested columns choose the header
gave 5,862 of 9,000 correct readings against 4,702. But 11 got worse, five of them with wrong values instead of an error.

# Unsorted exports lost rows, or were refused as several series

**Found by.** A model that tested the reader with 2,500 shuffled exports.

**Symptom.** If the interval changed, the rows of an export that was out of order were ignored, with a note. Two files with
overlapping exports were refused as several series.

**Cause.** A row within half of the *file's* interval of an ordered row counted as an overlap, although its own export had a
shorter one. And the copies of a row looked like the grouped rows of a numeric key.

**Fix.** A run's own steps limit that distance. Copies are dropped before the search for series.

**Tests.** `test_export_with_a_shorter_interval_may_be_out_of_order`, `test_repeated_rows_name_no_series`.

**Cost.** One more sort for each label column, which was not timed.

# `26/1/5` and `26-Jan-05` turned days into years

**Found by** a model that reviewed the telemetry reader.

**Symptom.** 72 hourly rows were read as 2005 to 2007, without an error.

**Cause.** The year was tried as the first field only in dates of three padded numbers.

**Fix.** It is tried in every form with a short last field, if the rows are then sorted and have more consecutive days. A file
with one day of such dates has no such evidence, and is read with the year last unless `date_order` is set.

**Test.** `test_two_digit_year_is_found_in_any_position`.

**Cost.** Monthly rows of several years, such as `01-Jan-25`, can now be ambiguous.

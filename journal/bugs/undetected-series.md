# Two series were averaged if one was intermittent or the key numeric

**Found by.** A model that tried files as other programs write them.

**Symptom.** A guest network that ran only by day gave an interval of 2 s, and no error.

**Cause.** Each series had to cover 75% of the common period, and a numeric column counted only by its name.

**Fix.** The test is now what distinguishes series from states: regular rows of one label lie between *consecutive* rows
of the other. Numeric columns with few values are tested if their rows come in groups. A first version took the empty
cells of joined columns for a key. In 400 random files of 30 rows with a two-valued state column, false refusals fell
from 3.75% to 0. Two series of 300 rows with 30% missing are found in 97 of 100 files, against 0.

**Cost.** An evenly interleaved numeric key without a known name stays undetected: it has the same rows as a minute
column.

**Test.** `test_intermittent_or_numbered_series_is_named` and `test_state_and_periodic_numbers_are_no_series`.

A later bug: [series without a key are read at an interval of seconds](series-without-a-key.md).

# A last row dated years ahead gave no forecast at a first start

**Found by** a model that tested the device. The agent printed no line.

**Cause.** The wrong date left one row, which shows no interval, and a first start has no stored history.

**Fix.** The ignored rows give the interval.

**Test.** `test_last_row_years_ahead_has_the_interval_of_the_earlier_rows`.

**Cost.** One more estimate of the interval for such a file.

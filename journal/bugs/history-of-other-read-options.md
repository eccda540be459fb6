# After a corrected read option, the stored history kept the misread rows

**Found by** a model that tested the device. An agent logged `fault counter`, the operator added `--counter-columns` as
advised, and a reboot emptied the file. `upper_forecast` was then up to 12 times the highest real row, because the stored
totals counted as increases. The same held for `--row-filter`, `--time-zone` and the other options, by reading.

**Cause.** `history` did not record how its rows were read.

**Fix.** It stores a checksum of the options for each column. A column with another checksum is kept under another name,
like that of a replaced model. It is not used, expires with its rows, and returns with the earlier options.

**Regression.** A model that tested this fix found that the unused rows were a gap of 26 days before the file's, with a false
fault and an `upper_forecast` of up to 2.2 times a new device's. The stored rows now start at their first target. That also
holds after a change to a target that was not stored.

**Rejected without a trial.** Converting the rows. An option also changes when the firmware starts to write a counter or
local times, and the earlier rows were then right.

**Cost.** After such a change, the agent has only its file's rows, even if the option merely spells out what was derived
before. The unused columns take 4 bytes a value for up to 28 days. A file of 0.3.0 is taken to have the present options,
and is rewritten once.

**Tests.** `tests/access_point/test_read_option_changes.py`.

# A torn row and a repeated header moved all columns

**Found by** a model that tested clients, with a real agent.

**Symptom.** After the line `2027-01-09T13:30:00Z,timestamp,downlink_mbps,client_count`, the load was read as the timestamp, and
forecasts were dated 1970. 0.3.0 does the same.

**Cause.** Only a plain number showed that a header was joined with a row, and only after the first valid row.

**Fix.** A date with a time shows it too. A line that ends with the current header is an invalid row if it starts with a value,
with the previous row's first cell, or with any whole cell before the first row.

**Cost.** A header that gains a first column before the first row of a file is reported as invalid, and so are its rows.

**Test.** `tests/telemetry/test_torn_rows.py` cuts a row at each character, in six formats.

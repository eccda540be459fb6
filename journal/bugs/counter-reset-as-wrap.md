# A 32-bit counter's reset was read as a wrap

**Found by.** The measurement in `telemetry-reader.md`.

**Symptom.** One row had a rate, where the increase is unknown.

**Cause.** Each counter was judged alone. A counter that restarts within one usual increase of 2^32 gives exactly the
rows of one that wraps.

**Fix.** A restart resets all counters, and they are rarely all near their limit. A decrease is no wrap if another
counter that is read has a reset in the same row.

The bytes and packets of 100 `cesnet` hosts were summed into counters with means of 3e8 and 1e8 a row:

| A wrap implies at most | Resets read as wraps, of 2,900 | Wraps recovered, of 19,375 |
|---|---|---|
| 1.25 times the highest of 12 neighbors | 201 | 10,984 |
| **The same, with the second counter** | 32 | 10,937 |
| 1 times the highest of 12, one counter | 166 | 9,839 |
| 1.25 times the highest of 4, one counter | 122 | 9,004 |
| 1.25 times the highest of 2, one counter | 90 | 7,515 |

**What stays.** With one counter, the rows cannot decide. Each stricter rule lost at least 25 real values for each false
one that it avoided. The false value is at most 1.25 times a neighbor, so it invents no new peak.

No rule can be right for both: a counter at 4,200,000,000 that restarts and counts 1,000 bytes writes `1000`, and so does one
that counts 94,968,296 more. The two files are equal byte for byte, and the right results are a missing value and that
increase. A column that is not read could differ, but the reader does not parse it, so that its faults stop no device.

**Cost.** 0.4% of the recovered wraps, which coincide with a doubtful wrap of the other counter, are missing values.

**Test.** `tests/telemetry/test_counter_resets.py`.

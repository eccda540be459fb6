# One telemetry reader

## Problem

The reader and the follower shared their cell parsers, but each had its own checks of the whole file.
Parsers raised exceptions, so the follower bisected batches to skip a line, and ended the agent on
anything else. Exports of common monitoring systems were misread silently, and one row dated a day
ahead ended all forecasts.

## Decision

The parser records faults instead of raising them, and one class builds the grid for both callers.
The reader raises the first fault; the follower continues. The rules:

| Rule | Replaces or fixes |
|---|---|
| The last line that names the timestamp column is the header | A test for dates in titles, which refused IP addresses; annotation rows |
| Rows with two readings wait for a row with one, or for an option | The guess that `1.240` is a fraction; ranges read as offsets |
| The most complete column defines the grid | An interval of 1 s for joined columns |
| Two labels that each cover one period regularly are two series | Averaged series |
| The longest increasing run of times that ends at the last row is right. Other runs stay only if they fit | Wrong dates |
| A counter is a rate between two samples | Uneven steps |

## Options that were rejected or failed

- **A later row cancels all rows dated after it** (not built). One row dated 1970 would cancel the history.
- **Deleting misdated rows once later rows outnumber them.** 300 rows dated 1970 deleted a history of
  100 rows. Only rows within 28 days are deleted now. Without any deletion, a row dated ahead returns
  on its date.
- **Keeping the text and reading it again at each poll** (not built). It needs no incremental state, but
  a read of 28 days takes 11 to 23 ms against 2.6 ms for an appended row.
- **Any later line that names the timestamp column is a header.** A torn header then made all later
  rows invalid.
- **A shorter package.** The first version had 1,869 lines against 1,554 before. One diagnostics object,
  one structured array and one builder brought it to 1,728. Wrong dates and several series are new,
  and take about 200. Further cuts would remove documented date formats.

## Wraps and resets

Real traffic (311 files) was summed into 32-bit counters with a mean of 3e8 per row.

| A decrease is a wrap if it implies at most | Wraps recovered, of 86,245 | Resets read as wraps, of 2,846 |
|---|---|---|
| 4 times an adjacent increase | 76,707 | 594 |
| 1.25 times the highest rate of 12 neighbors | 76,871 | 377 |

## Checks

The property test of agreement found that two stray quotes hid all rows between them. The 311 real
files give the same grids bit for bit, and 4,354 windows of 5 to 300 of their rows give no fault.

## Rows that look valid

| Input | First idea | Why it failed | Rule |
|---|---|---|---|
| A counter whose failed poll reads 0 (mean 1.96e10 instead of 2.0e7) | Accept the step after a zero only at its neighbors' rate, as for a wrap | It would delete an idle counter's first burst, and miss -1 and 2^63 | A step that cancels an apparent reset at once is missing |
| The same with a total near 2^31 | Apply that rule after deciding on wraps | The false step raised the neighbors' rate, so the drop passed as a wrap: 12 of 28 test cases failed | Such steps are no evidence of a rate |
| A row with the firmware's date, 94 days early | Shorten the gap of a year that marks wrong dates | A real outage would lose its history and report a fault | Few rows before a gap of 100 times their duration are ignored, with a note and no fault |
| A fleet whose span one file stretches | Require most files to have test rows | Fleets with short files are valid, and two tests use them | Most files need a row in the simulated days |
| Two series, half an interval apart | Keep asking for clustered timestamps | Evenly interleaved series have none | Any text that recurs more often than daily names a series |

## The rules in 0.3.0

A column in `counter_columns` is read as its increase per interval: the increase between two rows,
divided by the time between them. A decrease is a wrap at 32 or 64 bits if the implied rate is at most
1.25 times the highest of the 12 nearest rows. Any other decrease is a reset. The increase is missing
in the first row, at a reset, after a missing row, and around a failed poll: a value such as 0, from which
the counter returns in one step. A counter that wraps more than once in an
interval cannot be recovered: log a 64-bit counter or a rate.

An undeclared column resembles a counter if it changes at least 24 times and at least 90% of the
changes are increases, or if its values fill the 32-bit range evenly. That is a note, or an error if:

- its increases fluctuate and it decreases only by more than half; or
- its name contains `bytes`, `octets`, `packets`, `total`, `counter` or `cumulative`, or its last word
  is `rx`, `tx`, `in`, `out`, `sent` or `received`.

The last written row, or the first of a file that is newest first, has the right clock. These rows
are ignored, with a note:

- a run that is out of order, and that overlaps other rows or lies apart before or after them;
- rows beyond a gap of more than a year, such as those of a clock that starts in 1970.

If they are more than a quarter of the file, that is an error. Rows with the firmware's date are ignored too:
at most a quarter of the file, before a gap of over a day and over 100 times their own duration. A run that only fills a gap or continues
other rows, as in concatenated exports, is sorted into place.

## A contract instead of inference (0.4.0)

**Problem.** By 0.3.1, twelve known issues concerned whole files. In each, two different histories gave the same rows, and the
reader chose one. Each fix had added a rule, and the package had grown to 3,192 lines, much of it to guess what a running
agent's stored rows meant.

**Decision.** A file has one series, one interval and one unit. The line parser keeps no rows, and the importer sees a whole
file once. Where the rows have two readings, it refuses, and names the option.

| Input | 0.3.1 | Now |
|---|---|---|
| A second interval, such as a slow night | Chose one, by rules for idle periods and long weekends | Refused (`interval_seconds`) |
| Rows in regular groups, without a key | Read at an interval of seconds | Refused (`interval_seconds`) |
| Runs in opposite phases | Read at half the interval | Refused; `interval_seconds` selects a clock step or two pollers |
| A row of another label within a series' interval | Averaged, unless the column had a known name | Refused (`row_filter`, `state_columns`) |
| Dates that are valid in two orders | The order with more consecutive days | Refused, unless rows continue through midnight in only one |
| A file within the repeated hour | The first pass | Refused (a fixed `time_zone`) |
| A counter's gap that is shorter than its jitter explains | A raised rate | Missing |
| Two first headers; a comment that annotates the header | Refused | The next row's cell count decides; the comment is skipped |
| A level that falls by 1,000 | `unit_change` | Rescaled as before, but a fault only above a factor of 100,000 |
| Days at 100,000 times the usual level; short overflows on most days | Load | Bounded; removed |

The 311 real files give the same grids bit for bit, and the same cleaned values at three lengths each. Their three
`unit_change` faults are gone. Reading them took 3.2 s instead of 5.4 s (one run each, on shared cores). Of 1,866 windows of 5 to
300 rows, 2 are now refused: `megabytes` rose in them by chance, and its name is a counter's.

**Rejected.**

- **Refusing every file whose dates are valid in two orders.** That is each file within the first 12 days of a month, the
  example included. Rows through midnight mislead only if a logger ran for one whole day in each of several months.
- **Refusing every new label with a late clock.** A reboot changes the channel and sets the clock back, and such files were read
  before. A forward step of at least the same size within 2 hours still shows a reboot. It need not be the first gap, so a missing
  row no longer hides it.
- **Deleting the conversion of units.** It keeps the fits usable after a jump of either cause, so only the name was wrong.
- **Bounding long episodes by their peak** (100,000 times the other rows' peak). A weekend in bit/s is only 7,000 times a
  workday's peak, and stayed. The rule now compares the episodes' low values with the column's median.
- **Removing short overflows first.** The first rows after each reset of a counter then split it into short runs, which were named
  spikes. They are removed after counters and units.

**What stays a limit.** A 32-bit counter's reset and its wrap give the same rows. Refusing both would refuse every SNMP counter,
and no option can tell the two apart in one file. A wrap now also needs a rate above the lowest of its 12 neighbors, so a misread
reset gets a value within their range. On the 311 files, as counters with a mean of 3e8 per row, that changes little: 76,833
instead of 76,981 of 98,220 wraps are recovered, and 303 instead of 341 of 4,502 resets are read as wraps. A second counter, such
as the uptime, decides, and `check-telemetry` says so.

## The times of 0.3.1

Recorded at `b970beb1`. `python -m experiments.operations.time_telemetry`: medians of 3 on a busy machine. The generated files have two value columns.

| Operation | Result |
|---|---|
| Reading 1,000,000 rows with ISO 8601 timestamps | 1.4 CPU seconds |
| A device's poll of one new row, with 28 days held | 3.4 CPU ms |

## Rules and constants in 0.4.0

| Part | Accepted |
|---|---|
| Text | UTF-8, with or without a byte-order mark. Comma, semicolon, tab or `\|` as the delimiter. Quoted cells. |
| Header | Below a title of up to 100 lines. Letter case and punctuation are ignored: `Downlink (Mbps)` is `downlink_mbps`. |
| Skipped rows | Empty rows, comments that start with `# `, and repeated headers. |
| Timestamp column | `timestamp`, `datetime`, `unix_time`, `epoch`, `ts`, `time` or `date`, or `date` and `time` together; otherwise a first column without a name, unless it holds row numbers. |
| Timestamps | ISO 8601; Unix time in s, ms, µs or ns; `20260105080000`, `2026/01/05 08:00`, `05.01.2026 08:00`, `1/5/26 8:00 AM`, `Mon, 05 Jan 2026 08:00:00 GMT`. Offsets may differ between rows. A range, such as `08:00-08:05`, is read as its start. |
| Numbers | A decimal point or comma, the same throughout. Thousands separators, signs and exponents. No units. |
| Missing values | An empty cell, `NA`, `N/A`, `#N/A`, `NaN`, `null`, `nil`, `none`, `undefined`, `unknown`, `no data` or `-`; a missing row. |
| Other columns and rows | Text columns, a row of units and a `Total` row are ignored. A later header applies to the rows below it, also behind `# `, unless it only annotates the current one. |
| Order | Any. A repeated row counts once. Different values for one timestamp are an error. |
| Jitter | Each row moves to the nearest point of a regular grid. Rows that share a point are averaged. |
| Wrong dates | The last row, or the first of a file that is newest first, has the right clock. Runs that contradict it, rows beyond a gap of over a year, and a few early rows with the firmware's date are ignored, with a note. More than a quarter of the file is an error. |

| Option | Set it when |
|---|---|
| `timestamp_column` | The column has another name. |
| `timestamp_format` | Timestamps are numbers with several readings. It is `unix_seconds`, `unix_milliseconds`, `unix_microseconds`, `unix_nanoseconds`, `spreadsheet_days` (since 1899-12-30), or a pattern without separators, such as `%Y%m%d%H`, `%d%m%Y` or `%Y%j`. |
| `time_zone` | Timestamps are local and have no offset; the default is `UTC`. An IANA name resolves the hour that the end of daylight saving time repeats. A file that lies wholly in that hour needs a fixed offset, such as `Etc/GMT-1` for UTC+1. |
| `date_order` | The dates fit several of `day_first`, `month_first` and `year_first`. Rows that continue through midnight decide the order, and so do dates that are invalid in the others. |
| `decimal_separator` | Every separator is followed by three digits, as in `1,234`. Only a point in a file delimited by commas needs no option. |
| `interval_seconds` | The rows are irregular, too frequent, come in groups or keep a second interval for 12 gaps, or a fleet's files differ. All rows are averaged on this grid. |
| `row_filter` | The file holds several series. `--row-filter interface=wlan0` selects one. A column separates series if one of its values has a row between two consecutive rows of another, or if it has several values and a name such as `device_id`, `interface`, `radio` or `ssid`. An agent follows a changed SSID or host name from its second line on. Up to 8 columns are checked. |
| `state_columns` | Such a column describes a single series. |
| `counter_columns` | A column is a cumulative counter. |
| `negated_columns` | A load is written as negative numbers. A target that is never positive has no surges, and is refused. |
| `gauge_columns` | A column resembles a counter, or is a negative target, and must be read unchanged. |

A column in `counter_columns` is read as its increase per interval. The increase is missing in the first row, at a reset,
after a missing row, around a failed poll, across a backward clock step or an early sample, and while the counter stays at an
integer limit.

A decrease is a wrap at 32 bits, also of a signed number, or at 64 bits only if the resulting rate is within a factor of 1.25
of the range of the 12 nearest rows, and no other counter that is read has a reset in that row. A reset that passes both tests
gets such a rate, so read the uptime as a second counter, or log 64 bits. A counter that wraps twice in an interval cannot be
recovered.

An undeclared column that mostly increases, or fills the 32-bit range evenly, gets a note. It is an error if the column also
behaves like a counter. With a name such as `rx_bytes`, four rising rows suffice.

The first rows that have only one reading decide a format. They must be among the file's first 32,768 cells.
A running agent stores these decisions.

An inventory has the columns `device_id`, `site` and `tier`. Other columns and repeated rows are ignored. `hostname`,
`name` or an unnamed first column can hold the ID, `location` the site and `memory_mb` the tier, also as `256 MB`. IDs
and sites are case-sensitive printable text of at most 80 bytes. These are errors: two columns that may be the ID; one
name with several MAC addresses or serial numbers; a later header with another order of columns; a row
that may be commented out, such as `#ap-5,oslo,256`; and values that a spreadsheet has damaged, such as `1.22334E+11` or
`#REF!`.

| Limit | Value |
|---|---|
| Line length | 65,536 characters |
| Values in a file, and in its grid | 50,000,000 |
| Grid rows | 100 for each row of the file, or 100,000 if that is more |
| Cells that can decide a format | The first 32,768 |
| Precision | 1 ms, and 32-bit floating point after counters are differenced |

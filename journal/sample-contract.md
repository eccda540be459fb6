# A contract instead of inference

## Problem

The running agent kept all recent lines of its CSV file in memory, and resampled them after each poll. A row's only identity
was its timestamp, so the agent had to guess whether a line was new, revised, late, from another series or from a clock step.
It then compared the result with its stored history to guess which rows were due, and undid fits when a row had changed.
22 of the 41 known issues of 0.3.1 came from that. Most were pairs of situations that give the same file, so each fix
added a guess and moved the failure.

## Decision

Identity does not depend on content. A CSV line is identified by its position, and a sample by its boot ID and uptime. Rows
go to an append-only log. One commit stores the rows, the source's checkpoint and the number of rows that await a forecast.
The grid is only a view of that log, which ends at the row that is being forecast.

| Question | Options | Choice |
|---|---|---|
| How to know after a kill what was forecast | A flash write for each row: 288 a day instead of 24, and 86,400 with rows of 1 s. Treat every row at a start as forecast: a stream loses up to an hour of rows, and rows from a restart get no forecast. A journal in `/dev/shm` | The journal. A kill keeps memory, and a power loss also ends the forecasts' reader, so skipping at most an hour of forecasts is enough there |
| When a row of several CSV lines is forecast | Once, at its predicted last line. At each line, as before | At each line. A prediction is a guess that delays a forecast when it is wrong, and firmware may rely on those lines. The row is stored once. Typed samples have no such users, so they get one line |
| A file's identity across restarts | Its inode, or a checksum of the 16 KiB before the position | The checksum. A file system in memory reuses inodes, and `copytruncate` changes them |
| A new file that starts with old dates | Always take only newer rows. Always take every line | Neither works alone: the first ignores a rebooted logger until its clock is set, or for a year after one row that was dated ahead, and the second repeats each export. A rotated file, or one that starts with a line or a few, is a logger's. This is the one rule that still reads content |
| A counter's decrease | A wrap if plausible, or always a reset | Always a reset for typed samples. CSV files keep their documented wraps, except in the first lines after a start |
| A wall clock that is behind the stored rows | Implausible, or a step | A step. Otherwise one row that was dated ahead would misdate every later boot |
| The interval | Settled by the first two rows, or by 12 gaps | 12 gaps. A logger often writes an extra row at its boot. Rows keep their written times, so a provisional interval changes only the view |

## Measurements

One process, 28 days of 2 columns in the smallest tier, then 8 days of appended rows, without the forecast itself. Three
alternating runs on a loaded machine.

| | 0.3.1 | Row log |
|---|---|---|
| CPU time from a line to its cleaned row, median | 8.1 to 9.1 ms | 2.9 to 4.6 ms |
| A poll without input | 19 to 31 µs | 42 to 51 µs |
| Writes of `history` a day | 24 | 24 |
| Their bytes a day | 20,912 | 27,112 |

Each append has a checkpoint of about 260 bytes, and still fits one block. A start and a stop each add one write. Writes at
the block device were not measured again.

A backlog takes about 6 ms a row, so a first start on 28 days of samples reaches the present after 49 s.

Peak RSS with 16,250,000 parameters and a file of 60 days and 10 columns that is replaced at each row
(`experiments.device.peak_memory`, one run each) fell from 65.6 to 62.3 MB by this change alone.

## What failed

- **The code did not shrink.** The plan expected 1,500 deleted lines and 400 new ones. The follower, the history and their
  rules had 1,245 lines, and their replacement has about 1,650. Exactly-once commits, JSON Lines, stored histories and the CSV
  options (averaging, counters, local times, exports) each need their own code once no resampling of the whole file does them.
- A position after only a header matched every file, so a restart could read `FILE.1` again. The stored position now follows a row.
- A file beside an old `FILE.1` counted as rotated after it had lost its end, and repeated its rows. It now continues `FILE.1`
  only if that has the newest line.
- The first line of an export that is written newest first looked like a logger's. A file's kind now stays open for two rows.
- The property-based test found that a start after a power loss wrote no journal until the next row, so a kill in that time
  counted as another power loss and skipped forecasts. Runs with 130 examples also found two rebooted loggers that counted as
  exports: one whose first line equals a stored row, and one whose clock steps back after its first line.
- SIGTERM raises `SystemExit` at any instruction, which could separate rows from their checkpoint before the final commit.
  It is deferred until a poll has ended.

## Rules and constants in 0.4.0

JSON samples:

| Subject | Contract |
|---|---|
| Order | `boot_id` changes at each boot, and `uptime_seconds` increases within one. A repeated or earlier sample is skipped |
| Rows | They start at multiples of `--interval-seconds` (default 300, at least 1), and are dated by their start. A row is finished by its last sample, as the last two gaps predict it. A later one counts toward the next row |
| Values | A row has the mean of its samples. An absent or `null` value is missing. One of `--counter-columns` gives its increase per interval, which is missing after a reboot, a decrease or a gap of 1.5 intervals, so use 64-bit counters |
| Time | The uptime plus an offset. The offset follows `timestamp` (Unix seconds) from the year 2000 on, and again after each step of over 2 s. A step changes only later rows. With an unset clock, a boot continues from the previous one's last sample |

A CSV file:

| Subject | Contract |
|---|---|
| The first file | `FILE.1` and `FILE` are read as by `check-telemetry`, up to 50,000 lines. At the start, only their last row is forecast, and a missing column or option ends the agent |
| Format | The interval, the date order and the formats of numbers are settled once, and stored; the interval after 12 gaps. Lines that contradict them, or belong to a second series, are an `invalid_file` whose log line names the option. A new SSID or host name continues the series |
| Appended lines | Each is a row with its written time, unless it is a copy of the previous line. A backward step is `wrong_dates`, and loses no row. With `--interval-seconds`, each line joins the nearest grid row, and gives a forecast from that row's mean so far |
| Counters | As in a whole file, but without later rows as evidence. The first decrease after a start is a reset, never a wrap |
| A replaced or rewritten file | It adds only the rows that are dated after the newest one. That applies if it starts with several lines (over 12 if it was seen empty, or at a start) or, without a reboot, with a copy of a stored row |
| Local times | If an outage ends within the repeated hour of daylight saving time, the file's modification time decides the pass. Prefer UTC offsets |

The agent stores its own copy of the last 28 days, at most 12,096 rows, and never revises a stored row. Rows wait in `/dev/shm` and reach the flash
once an hour and at SIGTERM, so a kill loses none. After a power loss, the missing rows are read again from the input file, without forecasts.

- A column in `--counter-columns` gives its increase per interval. That is missing after a reboot, a decrease or a gap of 1.5 intervals, so use 64-bit counters.

If you change a read option, the agent stops using the rows that it stored with the old one. `--counter-columns` and `--negated-columns` affect only
their columns, and `--interval-seconds`, `--gauge-columns` and `--state-columns` affect none.

**The busy signal.** While the file named by `--busy-file` exists, training pauses. A contact waits for up to two rounds, and then only downloads, so
that a rollback arrives. If the round's deadline comes first, the device uploads the steps that it has finished.

**The clock.** The agent needs no correct wall clock, except that it does not train on rows with wrong dates. Budget days and deadlines
follow the coordinator's replies and the uptime. A certificate needs only the signature of the cluster's authority, whatever its dates and names.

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

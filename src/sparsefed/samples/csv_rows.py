"""Turns the lines of an appended CSV file into rows.

Theory of operation. A line's position is its identity, so each appended line counts once,
whatever its date, unless it is a copy of the line before it. Without `interval_seconds` it is a row
with its written time. With that option it joins the nearest grid row, which is the log's newest row
until a line lies beyond it.

The importer checks the first lines, and settles the format and the interval. Both are stored, and
a later contradiction is a fault that names the option.

A file that neither continues nor follows the previous one is an export if it starts with several
lines, or with a copy of a stored row. An export adds only the lines that are dated after the newest
one. Once it has reached that date, further lines count as appended. If it grows at the pace of its
earlier dates, or skips from them to that date, it is from a logger whose clock was reset, and is
read again. After a reboot, a file that the boot can have written and that repeats no line is new.
"""

import math
from dataclasses import dataclass, replace
from pathlib import Path

import numpy as np
from numpy.typing import NDArray

from sparsefed.device.host import Host
from sparsefed.errors import InputError
from sparsefed.samples.averaging import AveragerState, RowAverager, SampleBatch
from sparsefed.samples.csv_lines import CsvLines, FileFormat
from sparsefed.samples.line_follower import FileStart, Position
from sparsefed.samples.load_clock import has_real_pace
from sparsefed.samples.row_log import Doubles, RowLog, estimate_interval
from sparsefed.samples.row_source import RowSource
from sparsefed.samples.sample import DEFAULT_INTERVAL_SECONDS
from sparsefed.samples.stored_lines import count_stored_lines
from sparsefed.telemetry import chronology, time_grid
from sparsefed.telemetry.faults import FileFault
from sparsefed.telemetry.importer import import_rows
from sparsefed.telemetry.measurements import convert_to_datetime, format_timestamp
from sparsefed.telemetry.read_options import ReadOptions, format_fault, load_time_zone
from sparsefed.telemetry.row_parser import Rows
from sparsefed.units import SECONDS_PER_DAY, SECONDS_PER_HOUR

_CONFIRMING_LINE_COUNT = 12
_CONTRADICTING_GAP_COUNT = 3
_MAXIMUM_FIRST_FORECAST_COUNT = 288  # More rows in a device's first file are its past.
_MAXIMUM_STEP_SHARE = 0.25  # Of a logger's lines. More backward steps show an export's own order.
_STALLED_WRITE_SECONDS = 30.0
_MAXIMUM_WRITE_DELAY_SECONDS = 1_200.0
_LINE_FAULTS = (FileFault.UNREADABLE, FileFault.INVALID_ROWS, FileFault.WRONG_DATES)


@dataclass(slots=True)
class _State:
    columns: tuple[str, ...]
    file_format: FileFormat = FileFormat()  # noqa: RUF009
    interval_seconds: float = 0.0
    """0 until enough lines have confirmed it."""
    position: Position = Position()  # noqa: RUF009
    file_start: FileStart | None = None
    """Until the file has had two rows: one row may be the first of an export, newest first."""
    is_export: bool = False
    line_times: tuple[float, ...] = ()
    """Of the newest lines."""
    newest_line: bytes = b""
    """Its time and values."""
    read_uptime: float = 0.0
    """Of the last poll that had a row."""
    grid_time: float = 0.0
    """Of the newest row, with `interval_seconds`."""
    averager: AveragerState = AveragerState()  # noqa: RUF009
    boot_checksum: int = 0
    """Of the boot with `read_uptime`, or 0 if it is unknown."""
    read_time: float = 0.0
    """Of the last line that was read then, also if it was ignored."""


class CsvRows(RowSource):
    repeats_last_row = True

    def __init__(self, path: Path, options: ReadOptions, log: RowLog, host: Host) -> None:
        super().__init__(str(path), log, options, host)
        self._path, self._options, self._host = path, options, host
        state = self._load_state(_State) or _State(log.columns)
        if state.columns != log.columns:  # The file is read again, for a new model's columns.
            state = _State(log.columns, state.file_format, state.interval_seconds)
        self._state = state
        self._update_interval()
        interval = options.interval_seconds or state.interval_seconds or None
        settled = replace(options, interval_seconds=interval)
        times = log.list_times()
        known_date = convert_to_datetime(float(times[-1])).date() if len(times) else None
        self._lines = CsvLines(
            path, log.columns, settled, state.file_format, state.position, known_date
        )
        self._averager = RowAverager(log.is_counter, state.averager)
        self._file_row_count = 1
        # The lines that a logger can have written to a new file before this poll.
        self._start_line_limit = _CONFIRMING_LINE_COUNT
        self._is_starting, self._is_rebooted = True, host.get_uptime() < state.read_uptime
        self._is_rebooted |= state.boot_checksum not in (0, self.clock.state.boot_checksum)
        state.read_uptime, state.boot_checksum = host.get_uptime(), self.clock.state.boot_checksum
        self._unsettled_rows: Rows | None = None
        self._row_faults: dict[FileFault, str] = {}
        self._may_follow_reboot = bool(state.line_times)
        self.has_rows = self._lines.is_resumed

    def check_start(self) -> None:
        for kind, message in self.faults.items():
            if kind in _LINE_FAULTS and (self.has_rows or not self._lines.has_lines):
                continue
            # A device that has worked waits for the row that decides a format.
            if not (kind is FileFault.AMBIGUOUS and len(self.log.list_times())):
                raise InputError(format_fault(self._path, message))

    def check_columns(self, columns: tuple[str, ...]) -> None:
        lines = CsvLines(self._path, columns, self._options, self._state.file_format, Position())
        files, has_target = [rows for _, rows in lines.read_files(-math.inf) if len(rows)], False
        if files:
            times = files[-1]["time"]
            start_time = times[0 if chronology.is_newest_first(times) else -1] - SECONDS_PER_DAY
            has_target = any(
                np.isfinite(rows["values"][rows["time"] >= start_time, 0]).any() for rows in files
            )
        for kind, message in lines.faults.items():
            if not (has_target and kind in _LINE_FAULTS):
                raise InputError(format_fault(self._path, message))
        if not has_target:
            raise InputError(f"{self._path} has no recent value in the column {columns[0]!r}")

    def read_rows(self) -> bool:
        state, has_input = self._state, False
        self._row_faults.pop(FileFault.WRONG_DATES, None)
        known_time = -math.inf if self._is_rebooted else self._find_known_time()
        for start, rows in self._lines.read_files(known_time):
            if start:
                # A file continues `<path>.1` only if that has had the newest line.
                state.file_start = FileStart.REPLACED if state.is_export else start
                state.is_export, self._file_row_count = False, 0
                if len(rows) and not self._is_starting:
                    self._start_line_limit = 1
            if len(rows):
                has_input, self._row_faults = True, {}
                (self._add_lines if state.line_times else self._import_lines)(rows)
                state.read_uptime, self._is_rebooted = self._host.get_uptime(), False
                state.read_time = float(rows["time"][-1])
                self._start_line_limit = _CONFIRMING_LINE_COUNT
                self._file_row_count += len(rows)
                if self._file_row_count > 1 or state.is_export:
                    state.file_start = None
        if has_input and state.line_times:
            # A position after only a header would identify no file.
            state.position = self._lines.row_position
            state.file_format, state.averager = self._lines.get_format(), self._averager.get_state()
            self._update_interval()
            self._check_interval()
            self._store_state(state)
        if not has_input:
            self.clock.record_empty_read()
        self.faults = self._row_faults | self._lines.faults
        self.log.recovered_seconds, self._is_starting = 0, False
        return has_input

    def _import_lines(self, rows: Rows) -> None:
        """Settle what the options leave open, or keep `rows` until later ones do."""
        state = self._state
        is_replaced = state.file_start is FileStart.REPLACED and not self._file_row_count
        if self._unsettled_rows is not None and not is_replaced:
            rows = self._lines.join_rows([self._unsettled_rows, rows])
        file = import_rows(self._lines.parser, rows)
        if FileFault.AMBIGUOUS in file.faults and len(stored_times := self.log.list_times()):
            # Older lines are stored already, so a change among them needs no option.
            start_time = stored_times[-_CONFIRMING_LINE_COUNT:][0]
            if len(recent_rows := rows[rows["time"] >= start_time]):
                rows, file = recent_rows, import_rows(self._lines.parser, recent_rows)
        self._row_faults = {
            kind: message
            for kind, message in file.faults.items()
            # `RowFeed` reports a counter with each row, but a long file proves it at the start.
            if kind is FileFault.AMBIGUOUS
            or (kind is FileFault.COUNTER and len(rows) > 2 * _CONFIRMING_LINE_COUNT)
        }
        self._unsettled_rows = rows if FileFault.AMBIGUOUS in file.faults else None
        if self._unsettled_rows is not None:
            return
        interval = file.options.interval_seconds
        if interval and time_grid.is_confirmed(file.rows["time"], interval):
            state.interval_seconds = self.interval_seconds = interval
        state.grid_time = file.telemetry.start_time
        state.is_export = len(rows) > 2 and chronology.is_newest_first(rows["time"])
        if FileFault.WRONG_DATES in file.faults:  # The importer has dropped most rows.
            file.rows = rows[::-1] if state.is_export else rows
        self._store_rows(file.rows)
        self._lines.record_series(rows)
        if self._is_starting or self.log.pending_count > _MAXIMUM_FIRST_FORECAST_COUNT:
            self.log.pending_count = 0

    def _add_lines(self, rows: Rows) -> None:
        state, newest_time = self._state, self._state.line_times[-1]
        if is_reversed := len(rows) > 2 and chronology.is_newest_first(rows["time"]):
            rows = rows[::-1]
        if not len(rows := self._prepare_rows(rows, newest_time)):
            return
        if is_new_file := bool(state.file_start and rows["time"].min() <= newest_time):
            state.is_export = is_reversed or self._starts_export(rows, newest_time)
        if state.is_export and not is_new_file and self._is_appended(rows):
            state.is_export = False
            if (all_rows := self._read_logger_rows(newest_time)) is not None:
                rows = all_rows
            else:
                self._row_faults[FileFault.WRONG_DATES] = (
                    f"the lines before line {rows['line_number'][0]} are ignored, because they "
                    f"began a new file with dates before {format_timestamp(newest_time)}, as an "
                    "export does"
                )
        elif (
            state.is_export
            and not is_reversed
            and self._shows_clock_reset(rows, is_new_file)
            and (all_rows := self._read_logger_rows(newest_time)) is not None
        ):
            rows, state.is_export = all_rows, False
        if state.is_export or is_reversed:
            known_time, self.has_rows = self._find_known_time(), True
            state.is_export = is_reversed or bool(rows["time"][-1] < known_time)
            rows = self._select_later_lines(rows, known_time)
            rows = rows[~self._find_stored_future_rows(rows["time"], known_time)]
            rows = rows[np.argsort(rows["time"], kind="stable")]
        if len(rows):
            self._store_rows(rows)

    def _prepare_rows(self, rows: Rows, newest_time: float) -> Rows:
        rows = self._lines.select_series(rows)
        if len(rows) and self._lines.parser.has_local_times and self._options.time_zone != "UTC":
            self._resolve_repeated_hour(rows["time"], newest_time)
        return rows

    def _shows_clock_reset(self, rows: Rows, is_new_file: bool) -> bool:
        """Return whether the lines that an export would lose end long before the newest one."""
        known_time = self._find_known_time()
        times = np.append([] if is_new_file else [self._state.read_time], rows["time"])
        earlier_times = times[times <= known_time]
        if not len(earlier_times) or earlier_times[-1] > known_time - SECONDS_PER_DAY:
            return False
        # A logger's file can be copied as a whole after each line.
        return bool(times[-1] > known_time) or (is_new_file and self._is_appended(rows[-2:]))

    def _read_logger_rows(self, newest_time: float) -> Rows | None:
        """Return the rows of the whole file after its last stored one, if there are any."""
        rows = self._lines.read_whole_file()
        if rows is None or (np.diff(rows["time"]) < 0).sum() > _MAXIMUM_STEP_SHARE * len(rows):
            return None
        rows = self._prepare_rows(rows, newest_time)
        start = count_stored_lines(self.log, rows, self._options.interval_seconds or 0, newest_time)
        return rows[start:] if start < len(rows) else None

    def _select_later_lines(self, rows: Rows, known_time: float) -> Rows:
        """Omit those that were stored before a backward step of the clock, which the file shows."""
        indices = np.flatnonzero(rows["time"] > known_time)
        newest_index = np.flatnonzero(rows["time"] <= known_time).max(initial=0)
        earlier_rows = rows[indices[indices < newest_index]]
        grid_seconds = self._options.interval_seconds or 0
        return rows[indices[count_stored_lines(self.log, earlier_rows, grid_seconds, math.inf) :]]

    def _is_appended(self, rows: Rows) -> bool:
        """Return whether a logger with an earlier clock, and not a rewrite, has written `rows`."""
        pause_seconds = self._host.get_uptime() - self._state.read_uptime
        timeout = min(self.interval_seconds / 2, _STALLED_WRITE_SECONDS)
        # A rewrite does not pause for one line, and is faster than its dates.
        is_paced = has_real_pace(float(rows["time"][-1]) - self._state.read_time, pause_seconds)
        is_slow = is_paced or (len(rows) == 1 and pause_seconds >= timeout)
        return is_slow and not self._has_copy(rows[-_CONFIRMING_LINE_COUNT:])

    def _find_known_time(self) -> float:
        """Return the date after which the lines of an export are new."""
        line_times, interval = self._state.line_times, self.interval_seconds
        present_time = self._host.get_wall_time() + interval
        if not line_times or line_times[-1] <= present_time + interval:
            return max(line_times[-1:], default=-math.inf)
        # The newest line is dated ahead, unless the stored rows reach it through the present.
        times = self.log.list_rows()[0]
        if ((times > present_time - interval / 2) & (times <= present_time + interval)).any():
            return line_times[-1]
        return max((time for time in line_times if time <= present_time), default=line_times[-1])

    def _find_stored_future_rows(self, times: Doubles, known_time: float) -> NDArray[np.bool_]:
        """Return which of an export's `times` were dated ahead in an earlier one."""
        interval, stored_times = self.interval_seconds, self.log.list_rows()[0]
        start_time = max(self._host.get_wall_time(), known_time) + 2 * interval
        stored_times = np.append(np.sort(stored_times[stored_times > start_time]), math.inf)
        return stored_times[stored_times.searchsorted(times - interval / 2)] <= times + interval / 2

    def _resolve_repeated_hour(self, times: Doubles, newest_time: float) -> None:
        # An export may end with the newest line, but an appended line must follow it.
        known_time = newest_time + (1e-3 if len(times) == 1 else 0)
        # After an outage, only the time of the write tells the two passes apart. A row can be
        # dated by the start or the end of its interval, so that interval must be short.
        write_time, interval = self._lines.modification_time, self.interval_seconds
        follows_outage = times[0] - newest_time > 1.5 * interval
        error_seconds = abs(write_time - times[-1] - SECONDS_PER_HOUR)
        if follows_outage and max(error_seconds, interval) <= _MAXIMUM_WRITE_DELAY_SECONDS:
            known_time = write_time
        chronology.resolve_repeated_hour(times, load_time_zone(self._options.time_zone), known_time)

    def _starts_export(self, rows: Rows, newest_time: float) -> bool:
        """Tell the first `rows` of an export from those of a logger whose clock was set back."""
        if self._file_row_count:  # Newest first, the second line is the previous file's newest.
            return rows["time"][0] in self._state.line_times[-2:-1] and self._has_copy(rows[:1])
        if self._is_rebooted and len(rows) == 1:
            return False  # Each boot can repeat the firmware's date with an idle load.
        earlier_rows = rows[rows["time"] <= newest_time][-_CONFIRMING_LINE_COUNT:]
        if self._is_rebooted and self._is_of_this_boot(rows):
            lines = map(_encode_line, rows[rows["time"] == newest_time])
            is_copy = (self.log.has_copy(row["time"], row["values"]) for row in earlier_rows)
            return self._state.newest_line in lines or all(is_copy)
        has_copy = self._has_copy(earlier_rows)
        if self._state.file_start is FileStart.ROTATED:
            return has_copy and len(rows) > _CONFIRMING_LINE_COUNT
        return has_copy or len(rows) > self._start_line_limit

    def _is_of_this_boot(self, rows: Rows) -> bool:
        """Return whether the uptime has sufficed to write `rows`, whose clock may have stepped."""
        gaps = np.diff(rows["time"])
        return bool(time_grid.compute_median(gaps) * len(gaps) <= self._host.get_uptime())

    def _has_copy(self, rows: Rows) -> bool:
        return any(self.log.has_copy(row["time"], row["values"]) for row in rows)

    def _drop_repeated_lines(self, rows: Rows) -> Rows:
        # Only lines with equal times are compared: the smallest tier has no room for a copy.
        is_new = np.ones(len(rows), np.bool_)
        for index in np.flatnonzero(np.diff(rows["time"]) == 0).tolist():
            is_new[index + 1] = _encode_line(rows[index + 1]) != _encode_line(rows[index])
        is_new[0] = _encode_line(rows[0]) != self._state.newest_line
        self._state.newest_line = _encode_line(rows[-1])
        return rows if is_new.all() else rows[is_new]

    def _store_rows(self, rows: Rows) -> None:
        if not len(rows := self._drop_repeated_lines(rows)):
            return
        state, times = self._state, rows["time"]
        is_first = not state.line_times
        gaps = np.diff(times, prepend=state.line_times[-1:] or math.nan)
        if (is_step := gaps <= 0).any() and FileFault.WRONG_DATES not in self._row_faults:
            row = rows[is_step.argmax()]
            self._row_faults[FileFault.WRONG_DATES] = (
                f"line {row['line_number']} is dated {format_timestamp(row['time'])}, which is not "
                "after the line before it; if the file has several series, set row_filter"
            )
        interval = self.interval_seconds or estimate_interval(np.append(state.line_times, times))[0]
        row_times, starts_row = times, np.ones(len(rows), np.bool_)
        if self._options.interval_seconds:
            row_times, starts_row = self._assign_grid_rows(times, is_step)
        line_times = np.append(state.line_times, times)[-_CONFIRMING_LINE_COUNT - 1 :]
        state.line_times = tuple(line_times.tolist())
        # A reboot can explain a decrease.
        batch = SampleBatch(times, rows["values"], is_step, not self._may_follow_reboot, True)
        interval, gaps[is_step] = interval or DEFAULT_INTERVAL_SECONDS, np.nan
        values, weights = self._averager.compute_rates(batch, interval)
        means = self._averager.add_samples(values, weights, starts_row)
        # A line can be dated by the start of its interval.
        duration = float(np.fmin(gaps[-1], interval))
        times = self.clock.date_samples(gaps, times, self._lines.modification_time, duration)
        self._add_loads(times, values[:, 0], interval)
        replaces_last = not starts_row[0]
        starts_row[0], means = True, means[int(not replaces_last) :]
        if is_first:
            self.log.merge_rows(row_times[starts_row], means, interval)
        else:
            self.log.append_rows(row_times[starts_row], means, interval, replaces_last)
        self._add_row_times(times[np.append(starts_row[1:], True)], replaces_last)
        self.has_rows, self._may_follow_reboot = True, False

    def _assign_grid_rows(
        self, times: Doubles, is_step: NDArray[np.bool_]
    ) -> tuple[Doubles, NDArray[np.bool_]]:
        """Return the grid time of each line, and whether the line starts a row."""
        state, interval = self._state, self.interval_seconds
        all_times = [*state.line_times[-2:], *times.tolist()]
        grid_times, first_time = np.empty(len(times)), state.grid_time
        for row, index in enumerate(range(len(all_times) - len(times), len(all_times))):
            time = all_times[index]
            state.grid_time += math.floor((time - state.grid_time) / interval + 0.5) * interval
            # A logger with one line for each row can change its phase, as at a reboot.
            if abs(time - state.grid_time) > interval / 4 and index >= 2:
                gaps = np.diff(all_times[index - 2 : index + 1])
                if np.abs(gaps - interval).max() < interval / 10:
                    state.grid_time = time
            grid_times[row] = state.grid_time = round(state.grid_time, 6)
        is_other_row = np.diff(grid_times, prepend=first_time if state.line_times else np.nan) != 0
        return grid_times, is_other_row | is_step

    def _update_interval(self) -> None:
        state = self._state
        self.interval_seconds = self._options.interval_seconds or state.interval_seconds
        if not self.interval_seconds:
            self.interval_seconds, is_confirmed = estimate_interval(self.log.list_times())
            state.interval_seconds = self.interval_seconds if is_confirmed else 0.0

    def _check_interval(self) -> None:
        gaps, interval = np.diff(self._state.line_times), self.interval_seconds
        if len(gaps) < _CONFIRMING_LINE_COUNT or not interval:
            return
        is_short = (gaps >= 0) & (gaps <= interval / 2) & (not self._options.interval_seconds)
        if is_short.sum() >= _CONTRADICTING_GAP_COUNT:
            self._row_faults[FileFault.AMBIGUOUS] = (
                f"the newest lines are under {interval / 2:g} s apart, but the row interval is "
                f"{interval:g} s; set interval_seconds, or row_filter if they are several series"
            )
        elif np.sum(gaps < 1.4 * interval) < _CONTRADICTING_GAP_COUNT:
            self._row_faults[FileFault.INVALID_ROWS] = (
                f"the newest lines are {time_grid.compute_median(gaps):g} s apart, but the row "
                f"interval is {interval:g} s; set interval_seconds if the interval has changed"
            )


def _encode_line(row: np.void) -> bytes:
    return np.append(row["time"], row["values"]).astype("<f8").tobytes()

"""The stored rows of a device, in the order of their arrival.

Theory of operation. A source appends rows, and sets `checkpoint` to what it needs to continue
after them. A commit stores the rows, that checkpoint and the number of rows that await their
forecast in one record, so a restart neither repeats nor skips a row.

A commit goes to flash once it covers an hour of rows. Until then it replaces the journal, which is
in memory: a kill loses nothing, and a power loss less than an hour. After a power loss, the
source reads that hour again if it can. Those rows may have had their forecast, and get none.
The progress through a backlog goes to flash at the same pace, so its other rows stay pending.

A row expires only by both its date and the number of later rows, so a wrong clock cannot erase it.
The log keeps the columns of a replaced model. A column that was read with other options is kept
under another name, and not used.
"""

import logging
import math
import os
import zlib
from dataclasses import dataclass
from itertools import compress

import numpy as np
from numpy.typing import NDArray

from sparsefed.device.state.state_files import (
    ROW_LOG_FORMAT_VERSION,
    append_frame,
    read_state,
    write_state,
)
from sparsefed.device.state.storage import StateStorage
from sparsefed.forecasting.features import HISTORY_ROW_COUNT
from sparsefed.protocol.binary import DecodeError, decode_record, encode_record
from sparsefed.samples.journal import Commit, Journal
from sparsefed.samples.sample import DEFAULT_INTERVAL_SECONDS
from sparsefed.telemetry import time_grid
from sparsefed.telemetry.measurements import Telemetry
from sparsefed.telemetry.read_options import DEFAULT_READ_OPTIONS, ReadOptions
from sparsefed.telemetry.tables import is_listed
from sparsefed.units import SECONDS_PER_DAY, SECONDS_PER_HOUR

HISTORY_FILE_NAME = "history"
SAVE_INTERVAL_SECONDS = SECONDS_PER_HOUR
MAXIMUM_DUE_ROW_COUNT = 64
"""The forecasts between two commits. It also limits the memory and the time of one poll."""

_KEPT_SECONDS = 28 * SECONDS_PER_DAY
_COMPACTION_FACTOR = 1.25
_NAME_SEPARATOR = "\0"  # No header has it.

Doubles = NDArray[np.float64]
_StoredRows = NDArray[np.void]

_logger = logging.getLogger(__name__)


@dataclass(frozen=True, slots=True)
class _HistoryRecord:
    columns: tuple[str, ...]
    counter_seconds: float = 0.0
    """The interval that each stored increase of a counter is scaled to, or 0 if it is unknown."""
    option_checksums: tuple[int, ...] = ()
    """By column, of the options that it was read with. The oldest files have none."""
    log_id: bytes = b""
    """Binds the journal to this file. Without it, each frame has rows and no `Commit`."""


class RowLog:
    """The rows of `columns`. A storage error is logged, and the next commit tries again."""

    def __init__(
        self,
        storage: StateStorage,
        columns: tuple[str, ...],
        options: ReadOptions = DEFAULT_READ_OPTIONS,
    ) -> None:
        self.columns = self._stored_columns = columns
        self.is_counter = np.array([is_listed(name, options.counter_columns) for name in columns])
        self.checkpoint = b""
        self.pending_count = 0
        """The number of newest rows that await their forecast."""
        self.recovered_seconds = 0.0
        """After a power loss, the rest of the period whose rows may have had their forecast."""
        self._storage, self._options, self._journal = storage, options, Journal(storage)
        self.journal_entries = self._journal.entries
        """The state that the log's readers keep across a kill. Each commit stores it."""
        self._rows: _StoredRows = np.empty(0, _create_row_type(len(columns)))
        self._log_id, self._counter_seconds = os.urandom(8), 0.0
        # The state on flash: its commit's number, its rows, and those that are still the same.
        self._commit_number = self._saved_count = self._unchanged_count = 0
        self._saved_backlog_count = 0  # The pending rows on flash.
        self._is_loaded = self._can_append = self._is_open = False
        self._failed_count: int | None = None  # Of the rows at the last storage error.
        self._load_rows()

    def list_times(self) -> Doubles:
        """Return the timestamps of the rows that have a value in `columns`."""
        is_used = np.zeros(len(self._rows), np.bool_)
        for name in self.columns:
            is_used |= ~np.isnan(self._get_column(name))
        return self._rows["time"][is_used]

    def list_rows(self) -> tuple[Doubles, NDArray[np.bool_]]:
        """Return the timestamp of each row, and whether it has a target."""
        return self._rows["time"], ~np.isnan(self._get_column(self.columns[0]))

    def has_copy(self, time: float, values: Doubles) -> bool:
        """Return whether a stored row has `time` and the gauges of `values`."""
        is_copy = self._rows["time"] == time
        for name, value in compress(zip(self.columns, values, strict=True), ~self.is_counter):
            is_copy &= np.isnan(value) | (self._get_column(name) == np.float32(value))
        return bool(is_copy.any())

    def append_rows(
        self, times: Doubles, values: Doubles, interval: float, replaces_last: bool = False
    ) -> None:
        """Add pending rows. In `values`, a counter has its increase per second."""
        kept_count = max(len(self._rows) - replaces_last, 0)
        self.pending_count = max(self.pending_count - replaces_last, 0) + len(times)
        self._unchanged_count = min(self._unchanged_count, kept_count)
        self._rows = np.concatenate([self._rows[:kept_count], self._scale(times, values, interval)])
        if self.recovered_seconds > 0:
            count = min(len(times) - replaces_last, math.ceil(self.recovered_seconds / interval))
            self.pending_count = len(times) - replaces_last - count
            self.recovered_seconds -= count * interval

    def merge_rows(self, times: Doubles, values: Doubles, interval: float) -> None:
        """Add the rows of a source without a checkpoint, which may repeat stored rows.

        Those only fill missing values. Rows that are dated after the newest one become pending.
        """
        rows, stored_times = self._scale(times, values, interval), self.list_times()
        newest_time = stored_times[-1] if len(stored_times) else -math.inf
        is_new = times > newest_time
        is_unknown = ~is_new
        if len(old_rows := rows[~is_new]):
            order = np.argsort(old_rows["time"], kind="stable")
            starts = old_rows["time"][order] - interval / 2
            indices = order[starts.searchsorted(self._rows["time"], "right") - 1]
            is_match = np.abs(old_rows["time"][indices] - self._rows["time"]) <= interval / 2
            is_filled = is_match[:, None] & np.isnan(self._rows["values"])
            np.copyto(self._rows["values"], old_rows["values"][indices], where=is_filled)
            is_unknown[np.flatnonzero(~is_new)[indices[is_match]]] = False
            self._can_append = False
        self._rows = np.concatenate([rows[is_unknown], self._rows, rows[is_new]])
        self.pending_count, self.recovered_seconds = int(is_new.sum()), 0.0

    def create_telemetry(self, end_time: float, interval: float, omitted_count: int) -> Telemetry:
        """Return the rows on the grid that ends at `end_time`, but the newest `omitted_count`.

        Of the values that share a grid row, the one that arrived last counts.
        """
        rows = self._rows[: len(self._rows) - omitted_count]
        offsets = time_grid.round_to_rows(rows["time"] - end_time, interval)
        is_inside = (offsets <= 0) & (offsets > -get_history_capacity(interval))
        columns = [self._get_column(name)[: len(rows)] for name in self.columns]
        # Earlier rows, as of other options or another model, would be a gap in the target.
        first_offset = int(offsets.min(initial=0, where=is_inside & ~np.isnan(columns[0])))
        is_inside &= offsets >= first_offset
        values = np.full((1 - first_offset, len(columns)), np.nan, np.float32)
        for index, column in enumerate(columns):
            is_used = is_inside & ~np.isnan(column)
            values[offsets[is_used] - first_offset, index] = column[is_used]
        values[:, self.is_counter] *= interval / (self._counter_seconds or interval)
        return Telemetry(end_time + first_offset * interval, interval, self.columns, values)

    def commit(self, interval: float, is_final: bool = False) -> None:
        """Store the changes. `is_final` writes them to flash, before a shutdown."""
        self._load_rows()
        if not len(self._rows):
            return
        # The oldest pending row needs its whole history.
        is_current = np.ones(len(self._rows), np.bool_)
        used = slice(max(len(self._rows) - self.pending_count, 0) + 1)
        is_current[used] = _find_current_rows(self._rows["time"][used], interval)
        if len(self._rows) > _COMPACTION_FACTOR * is_current.sum():
            self._rows, self._can_append = self._rows[is_current], False
        unsaved_count = len(self._rows) - self._saved_count
        if self._saved_backlog_count > _count_uncertain_rows(interval):
            unsaved_count += max(self._saved_backlog_count - self.pending_count, 0)
        is_due = unsaved_count * interval >= SAVE_INTERVAL_SECONDS
        # A source may commit each second, but failing flash gets one attempt for each row.
        if not self._is_loaded or (self._failed_count == len(self._rows) and not is_final):
            return
        try:
            if is_final or is_due or not (self._is_open and self._can_append):
                self._save_rows(is_final)
            if is_final:
                self._journal.delete()
        except OSError as error:
            self._report_failure(error)
        if self._can_append and self._is_open:
            self._journal.write(self._log_id, self._create_commit(self._unchanged_count, False))

    def _get_column(self, name: str) -> NDArray[np.float32]:
        return self._rows["values"][:, self._stored_columns.index(name)]

    def _scale(self, times: Doubles, values: Doubles, interval: float) -> _StoredRows:
        if self.is_counter.any() and not self._counter_seconds:
            self._counter_seconds, self._can_append = interval, False
        with np.errstate(over="ignore"):
            scaled = (values * np.where(self.is_counter, self._counter_seconds, 1)).astype("f4")
        scaled[np.isinf(scaled)] = np.nan
        return _create_rows(times, scaled, self.columns, self._stored_columns)

    def _create_commit(self, kept_count: int, is_final: bool) -> Commit:
        rows = self._rows[kept_count:].tobytes()
        number = self._commit_number + 1
        return Commit(number, kept_count, rows, self.checkpoint, self.pending_count, is_final)

    def _save_rows(self, is_final: bool) -> None:
        # A failed append can leave part of a frame, which would hide all later ones.
        can_append, self._can_append = self._can_append, False
        if can_append and (file := self._storage.open(HISTORY_FILE_NAME)):
            file.close()
            frame = encode_record(self._create_commit(self._unchanged_count, is_final))
            append_frame(self._storage, HISTORY_FILE_NAME, frame)
        else:
            record, frame = self._create_record(), encode_record(self._create_commit(0, is_final))
            write_state(self._storage, HISTORY_FILE_NAME, record, [frame], ROW_LOG_FORMAT_VERSION)
        self._commit_number += 1
        self._saved_count = self._unchanged_count = len(self._rows)
        self._saved_backlog_count = self.pending_count
        self._can_append, self._failed_count, self._is_open = True, None, not is_final

    def _create_record(self) -> _HistoryRecord:
        checksums = tuple(
            int(name.partition(_NAME_SEPARATOR)[2] or _compute_checksum(self._options, name))
            for name in self._stored_columns
        )
        return _HistoryRecord(self._stored_columns, self._counter_seconds, checksums, self._log_id)

    def _load_rows(self) -> None:
        if self._is_loaded:
            return
        record, commits, is_intact = None, [], False
        try:
            record, frames = read_state(self._storage, HISTORY_FILE_NAME, _HistoryRecord)
            for frame in frames:
                has_commits = record is not None and record.log_id
                commits.append(decode_record(Commit, frame) if has_commits else frame)
            is_intact = True
        except DecodeError as error:
            _logger.warning("lost the end of the state file %r: %s", HISTORY_FILE_NAME, error)
        except OSError as error:
            self._report_failure(error)
            return
        self._is_loaded = True
        if record is None:
            self._journal.delete()
        else:
            self._restore_rows(record, commits)
            self._can_append &= is_intact

    def _restore_rows(self, record: _HistoryRecord, frames: list[Commit | bytes]) -> None:
        row_type, data = _create_row_type(len(record.columns)), bytearray()
        last = Commit(0, 0, b"", b"", 0, is_final=True)
        for frame in frames:
            if isinstance(frame, Commit):
                data[frame.kept_count * row_type.itemsize :], last = frame.rows, frame
            else:
                data += frame
        self._log_id, self._commit_number = record.log_id or self._log_id, last.number
        self._saved_count = self._unchanged_count = len(data) // row_type.itemsize
        self._saved_backlog_count = last.pending_count
        journaled = self._journal.read(self._log_id)
        if journaled and journaled.number == last.number + 1:
            data[journaled.kept_count * row_type.itemsize :], last = journaled.rows, journaled
            self._unchanged_count = journaled.kept_count
        rows, file_columns = np.frombuffer(data, row_type), self._rename_columns(record)
        # Another model's column stays until its last value has expired.
        names = compress(file_columns, ~np.isnan(rows["values"]).all(axis=0))
        self._stored_columns = columns = tuple(dict.fromkeys([*names, *self.columns]))
        times, values = self._rows["time"], self._rows["values"]
        self._rows = _create_rows(rows["time"], rows["values"], file_columns, columns)
        earlier_seconds, self._counter_seconds = self._counter_seconds, record.counter_seconds
        if self.is_counter.any() and not self._counter_seconds:
            self._counter_seconds = estimate_interval(rows["time"])[0]
        self._can_append = record == self._create_record()
        if len(times):  # The file was unreadable while these rows arrived.
            pending_count, interval = self.pending_count, estimate_interval(rows["time"])[0]
            rates = values / np.where(self.is_counter, earlier_seconds, 1)
            self.merge_rows(times, rates, interval or DEFAULT_INTERVAL_SECONDS)
            self.pending_count = min(self.pending_count, pending_count)
            return
        self.checkpoint = last.checkpoint
        if last.is_final or (journaled and journaled.number <= self._commit_number + 1):
            self.pending_count, self._is_open = last.pending_count, not last.is_final
        else:
            interval = estimate_interval(rows["time"])[0] or DEFAULT_INTERVAL_SECONDS
            self.pending_count = max(last.pending_count - _count_uncertain_rows(interval), 0)
            self.recovered_seconds = 0 if self.pending_count else SAVE_INTERVAL_SECONDS

    def _rename_columns(self, record: _HistoryRecord) -> tuple[str, ...]:
        """Append its checksum to the name of each column that was read with other options."""
        names = [name.partition(_NAME_SEPARATOR)[0] for name in record.columns]
        for index, checksum in enumerate(record.option_checksums):
            if checksum != _compute_checksum(self._options, names[index]):
                names[index] += f"{_NAME_SEPARATOR}{checksum}"
        return tuple(names) if record.option_checksums else record.columns

    def _report_failure(self, error: OSError) -> None:
        if self._failed_count is None:
            _logger.error("the state file %r failed: %s", HISTORY_FILE_NAME, error)
        self._failed_count = len(self._rows)


def get_history_capacity(interval_seconds: float) -> int:
    """Return how many rows a device keeps."""
    return min(int(_KEPT_SECONDS / interval_seconds) + 1, HISTORY_ROW_COUNT)


def estimate_interval(times: Doubles) -> tuple[float, bool]:
    """Return the interval of the newest `times` or 0, and whether enough of them confirm it."""
    # Sorting would interleave the rows from before and after a backward clock step.
    steps = np.diff(times[-100:]).round(3)
    times = np.append(0, steps[(steps > 0) & (steps < _KEPT_SECONDS)].cumsum())
    interval = time_grid.estimate_interval(times) if len(times) > 1 else 0.0
    return interval, time_grid.is_confirmed(times, interval)


def _count_uncertain_rows(interval: float) -> int:
    """Return how many of the pending rows on flash may have had their forecast."""
    return round(SAVE_INTERVAL_SECONDS / interval) + MAXIMUM_DUE_ROW_COUNT


def _compute_checksum(options: ReadOptions, column: str) -> int:
    """Cover the options that decide the times and the values of `column`. This is a file format."""
    values = (
        is_listed(column, options.counter_columns),
        sorted(options.row_filter),
        options.decimal_separator,
        options.timestamp_column,
        options.timestamp_format,
        options.date_order,
        options.time_zone,
    )
    return zlib.crc32(ascii(values).encode(), is_listed(column, options.negated_columns))


def _create_row_type(column_count: int) -> np.dtype[np.void]:
    return np.dtype([("time", "<f8"), ("values", "<f4", (column_count,))])


def _create_rows(
    times: Doubles, values: NDArray[np.float32], columns: tuple[str, ...], names: tuple[str, ...]
) -> _StoredRows:
    """Return rows with the columns `names`, from `values` with `columns`."""
    rows = np.empty(len(times), _create_row_type(len(names)))
    rows["time"] = times
    for index, name in enumerate(names):
        rows["values"][:, index] = values[:, columns.index(name)] if name in columns else np.nan
    return rows


def _find_current_rows(times: Doubles, interval: float) -> NDArray[np.bool_]:
    is_current = np.asarray(np.abs(times[-1] - times) <= _KEPT_SECONDS)
    is_current[-get_history_capacity(interval) :] = True
    is_current[:-HISTORY_ROW_COUNT] = False
    return is_current

"""A copy of recent telemetry on flash, for firmware that keeps its file in memory.

The state file is a log of rows in the order of their arrival, with the columns of every model that
has used it. A row expires only by both its date and the number of later rows, so a wrong clock
cannot erase it. A column that was read with other options is kept under another name, and not used.
"""

import logging
import zlib
from dataclasses import dataclass, replace
from itertools import compress

import numpy as np
from numpy.typing import NDArray

from sparsefed.device.state.state_files import append_frame, read_state, write_state
from sparsefed.device.state.storage import StateStorage
from sparsefed.forecasting.features import HISTORY_ROW_COUNT, Floats, Rows
from sparsefed.protocol.binary import DecodeError
from sparsefed.telemetry import time_grid
from sparsefed.telemetry.follower import FOLLOWED_SECONDS
from sparsefed.telemetry.measurements import Telemetry
from sparsefed.telemetry.read_options import DEFAULT_READ_OPTIONS, ReadOptions
from sparsefed.telemetry.tables import find_column
from sparsefed.units import SECONDS_PER_HOUR

HISTORY_FILE_NAME = "history"
SAVE_INTERVAL_SECONDS = SECONDS_PER_HOUR

_COMPACTION_FACTOR = 1.25
# Resampling changes old rows slightly when the grid moves. That is no reason to write them again.
_RELATIVE_TOLERANCE = 0.02
_INTERVAL_ROW_COUNT = 100
_NAME_SEPARATOR = "\0"  # No header has it.

_StoredRows = NDArray[np.void]

_logger = logging.getLogger(__name__)


@dataclass(frozen=True, slots=True)
class _HistoryRecord:
    columns: tuple[str, ...]
    counter_seconds: float = 0.0
    """The interval that each stored increase of a counter is scaled to, or 0 if it is unknown."""
    option_checksums: tuple[int, ...] = ()
    """By column, of the options that it was read with. Release 0.3.0 has stored none."""


class TelemetryHistory:
    """The stored rows of `columns`. A storage error is logged, and the next call tries again."""

    def __init__(
        self,
        storage: StateStorage,
        columns: tuple[str, ...],
        options: ReadOptions = DEFAULT_READ_OPTIONS,
    ) -> None:
        self._storage, self._options = storage, options
        self._is_counter = np.array([_is_counter(options, name) for name in columns])
        self._counter_seconds = 0.0
        self._columns = self._stored_columns = columns
        self._rows: _StoredRows = np.empty(0, _create_row_type(len(columns)))
        self._is_loaded = self._can_append = self._has_failed = False

    def estimate_interval(self) -> float | None:
        """Return the interval of the newest stored rows, if enough of them confirm it."""
        self._load_rows()
        return _estimate_interval(self._rows["time"][-_INTERVAL_ROW_COUNT:])

    def get_last_time(self) -> float:
        """Return the timestamp of the row that was stored last."""
        self._load_rows()
        return float(self._rows["time"][-1]) if len(self._rows) else -np.inf

    def add_stored_rows(self, telemetry: Telemetry) -> Telemetry:
        """Return `telemetry` with the stored values that it lacks, up to its last row."""
        self._load_rows()
        missing_count = get_history_capacity(telemetry.interval_seconds) - telemetry.row_count
        if telemetry.row_count == 0 or len(self._rows) == 0:
            return telemetry
        values = self._align_rows(telemetry, max(missing_count, 0))
        added_count = len(values) - telemetry.row_count
        np.copyto(values[added_count:], telemetry.values, where=~np.isnan(telemetry.values))
        if np.array_equal(values, telemetry.values, equal_nan=True):
            return telemetry  # The smallest tier has no room for a copy.
        start_time = telemetry.start_time - added_count * telemetry.interval_seconds
        return replace(telemetry, start_time=start_time, values=values)

    def find_new_rows(self, telemetry: Telemetry) -> Rows:
        """Return the rows of `telemetry` that have a value which is not stored."""
        self._load_rows()
        values = telemetry.values
        is_stored = np.isclose(self._align_rows(telemetry, 0), values, _RELATIVE_TOLERANCE)
        return np.flatnonzero(~(is_stored | np.isnan(values)).all(axis=1))

    def find_revised_rows(self, telemetry: Telemetry, rows: Rows) -> Rows:
        """Return those of the sorted `rows` that are stored, if `rows` are an export of the past.

        They then repeat more changes of the stored target than they have different values.
        """
        stored, target = self._align_rows(telemetry, 0)[rows, 0], telemetry.values[rows, 0]
        is_copy = stored == target
        is_revised = ~np.isnan(stored) & (rows < rows.max(initial=-1, where=is_copy))
        is_export = np.count_nonzero(np.diff(target[is_copy])) > np.sum(is_revised & ~is_copy)
        return rows.compress(is_revised & is_export)

    def is_repeated_by(self, telemetry: Telemetry) -> bool:
        """Return whether `telemetry` is an export of stored rows."""
        return len(self.find_revised_rows(telemetry, np.arange(telemetry.row_count))) > 0

    def save_rows(self, telemetry: Telemetry, minimum_seconds: float) -> None:
        """Store the new rows of `telemetry`, if they cover at least `minimum_seconds`."""
        indices = self.find_new_rows(telemetry)
        is_due = len(indices) >= max(minimum_seconds / telemetry.interval_seconds, 1)
        if not (self._is_loaded and is_due):
            return
        if self._is_counter.any() and not self._counter_seconds:
            self._counter_seconds, self._can_append = telemetry.interval_seconds, False
        times = telemetry.timestamps[indices]
        values = telemetry.values[indices] / self._compute_scales(telemetry)
        new_rows = _create_rows(times, values, self._columns, self._stored_columns)
        try:
            self._write_rows(new_rows, telemetry)
        except OSError as error:
            self._report_failure(error)

    def _align_rows(self, telemetry: Telemetry, maximum_earlier_count: int) -> Floats:
        """Return the stored values on the grid of `telemetry`, extended to earlier stored rows."""
        offsets = telemetry.find_nearest_rows(self._rows["time"])
        is_inside = (offsets >= -maximum_earlier_count) & (offsets < telemetry.row_count)
        # Earlier rows, as of other options or another model, would be a gap in the target.
        targets = self._rows["values"][:, self._stored_columns.index(self._columns[0])]
        first_offset = offsets.min(initial=0, where=is_inside & ~np.isnan(targets))
        is_inside &= offsets >= first_offset
        shape = telemetry.row_count - first_offset, len(self._columns)
        values = np.full(shape, np.nan, np.float32)
        for index, name in enumerate(self._columns):
            column = self._rows["values"][:, self._stored_columns.index(name)]
            is_used = is_inside & ~np.isnan(column)
            values[offsets[is_used] - first_offset, index] = column[is_used]
        values *= self._compute_scales(telemetry)
        return values

    def _compute_scales(self, telemetry: Telemetry) -> Floats:
        """Return each column's factor from its stored values to the interval of `telemetry`."""
        interval = telemetry.interval_seconds
        factor = interval / (self._counter_seconds or interval)
        return np.where(self._is_counter, factor, 1).astype(np.float32)

    def _write_rows(self, new_rows: _StoredRows, telemetry: Telemetry) -> None:
        rows = np.concatenate([self._rows, new_rows])
        is_current = _find_current_rows(rows["time"])
        is_small = len(rows) <= _COMPACTION_FACTOR * is_current.sum()
        # A failed append can leave part of a frame, which would hide all later ones.
        can_append, self._can_append = self._can_append, False
        if can_append and is_small and self._has_file():
            append_frame(self._storage, HISTORY_FILE_NAME, new_rows.tobytes())
        else:
            if self.estimate_interval() == telemetry.interval_seconds:
                rows["time"] = _align_superseded_times(rows["time"], new_rows["time"], telemetry)
            rows = _merge_equal_times(rows)
            rows = rows[_find_current_rows(rows["time"])]
            write_state(self._storage, HISTORY_FILE_NAME, self._create_record(), [rows.tobytes()])
        self._rows, self._can_append, self._has_failed = rows, True, False

    def _create_record(self) -> _HistoryRecord:
        checksums = tuple(
            int(name.partition(_NAME_SEPARATOR)[2] or _compute_checksum(self._options, name))
            for name in self._stored_columns
        )
        return _HistoryRecord(self._stored_columns, self._counter_seconds, checksums)

    def _rename_columns(self, record: _HistoryRecord) -> tuple[str, ...]:
        """Append its checksum to the name of each column that was read with other options."""
        names = [name.partition(_NAME_SEPARATOR)[0] for name in record.columns]
        for index, checksum in enumerate(record.option_checksums):
            if checksum != _compute_checksum(self._options, names[index]):
                names[index] += f"{_NAME_SEPARATOR}{checksum}"
        return tuple(names) if record.option_checksums else record.columns

    def _has_file(self) -> bool:
        if file := self._storage.open(HISTORY_FILE_NAME):
            file.close()
        return file is not None

    def _load_rows(self) -> None:
        if self._is_loaded:
            return
        record, data, is_intact = None, bytearray(), False
        try:
            record, frames = read_state(self._storage, HISTORY_FILE_NAME, _HistoryRecord)
            for frame in frames:
                data += frame
            is_intact = True
        except DecodeError as error:
            _logger.warning("lost the end of the state file %r: %s", HISTORY_FILE_NAME, error)
        except OSError as error:
            self._report_failure(error)
            return
        self._is_loaded = True
        if record is not None:
            rows = np.frombuffer(data, _create_row_type(len(record.columns)))
            # Another model's column stays until its last value has expired.
            file_columns = self._rename_columns(record)
            names = compress(file_columns, ~np.isnan(rows["values"]).all(axis=0))
            self._stored_columns = columns = tuple(dict.fromkeys([*names, *self._columns]))
            self._rows = _create_rows(rows["time"], rows["values"], file_columns, columns)
            self._counter_seconds = record.counter_seconds
            if self._is_counter.any() and not self._counter_seconds:  # As 0.3.0 has stored it.
                self._counter_seconds = self.estimate_interval() or 0.0
            self._can_append = is_intact and record == self._create_record()

    def _report_failure(self, error: OSError) -> None:
        if not self._has_failed:
            _logger.error("the state file %r failed: %s", HISTORY_FILE_NAME, error)
        self._has_failed = True


def _is_counter(options: ReadOptions, column: str) -> bool:
    return any(find_column([column], name) == 0 for name in options.counter_columns)


def _compute_checksum(options: ReadOptions, column: str) -> int:
    """Cover the options that decide the times and the values of `column`. This is a file format."""
    values = (
        _is_counter(options, column),
        sorted(options.row_filter),
        options.decimal_separator,
        options.timestamp_column,
        options.timestamp_format,
        options.date_order,
        options.time_zone,
    )
    return zlib.crc32(ascii(values).encode())


def _create_row_type(column_count: int) -> np.dtype[np.void]:
    return np.dtype([("time", "<f8"), ("values", "<f4", (column_count,))])


def _create_rows(
    times: NDArray[np.float64], values: Floats, columns: tuple[str, ...], names: tuple[str, ...]
) -> _StoredRows:
    """Return rows with the columns `names`, from `values` with `columns`."""
    rows = np.empty(len(times), _create_row_type(len(names)))
    rows["time"] = times
    for index, name in enumerate(names):
        rows["values"][:, index] = values[:, columns.index(name)] if name in columns else np.nan
    return rows


def _align_superseded_times(
    times: NDArray[np.float64], new_times: NDArray[np.float64], telemetry: Telemetry
) -> NDArray[np.float64]:
    """Replace each of `times` with the one of the ascending `new_times` in its grid row, if any.

    After a shift of the grid, both copies of a row would otherwise count toward the row limit.
    """
    offsets, new_offsets = map(telemetry.find_nearest_rows, (times, new_times))
    indices = np.searchsorted(new_offsets, offsets).clip(max=len(new_times) - 1)
    return np.where(new_offsets[indices] == offsets, new_times[indices], times)


def _merge_equal_times(rows: _StoredRows) -> _StoredRows:
    """Keep the last row of each time, with the newest value of each column.

    Of the rows that share a grid row, the last one counts, so a newer row must not move forward.
    """
    _, indices, groups = np.unique(rows["time"], return_index=True, return_inverse=True)
    np.maximum.at(indices, groups, np.arange(len(rows)))
    merged = rows.copy()
    for merged_column, column in zip(merged["values"].T, rows["values"].T, strict=True):
        merged_column[indices[groups[~np.isnan(column)]]] = column[~np.isnan(column)]
    return merged[np.sort(indices)]


def _find_current_rows(times: NDArray[np.float64]) -> NDArray[np.bool_]:
    """Return which of the logged `times` have not expired."""
    is_current = np.asarray(np.abs(times[-1] - times) <= FOLLOWED_SECONDS)
    interval = _estimate_interval(times)
    is_current[-get_history_capacity(interval) if interval else 0 :] = True
    is_current[:-HISTORY_ROW_COUNT] = False
    return is_current


def _estimate_interval(times: NDArray[np.float64]) -> float | None:
    # Sorting would interleave the rows from before and after a backward clock step.
    steps = np.diff(times).round(3)
    times = np.append(0, steps[steps > 0].cumsum())
    if len(times) > 1 and time_grid.is_confirmed(
        times, estimate := time_grid.estimate_interval(times)
    ):
        return estimate
    return None


def get_history_capacity(interval_seconds: float) -> int:
    """Return how many rows a device keeps."""
    return min(int(FOLLOWED_SECONDS / interval_seconds) + 1, HISTORY_ROW_COUNT)

"""A copy of recent telemetry on flash, for firmware that keeps its file in memory.

The state file is a log of rows in the order of their arrival. Rows expire by count and not by date,
so a wrong clock cannot erase them.
"""

import logging
from dataclasses import dataclass, replace

import numpy as np
from numpy.typing import NDArray

from sparsefed.device.state.state_files import append_frame, read_state, write_state
from sparsefed.device.state.storage import StateStorage
from sparsefed.forecasting.features import HISTORY_ROW_COUNT, Floats
from sparsefed.protocol.binary import DecodeError
from sparsefed.telemetry.follower import FOLLOWED_SECONDS
from sparsefed.telemetry.measurements import Telemetry
from sparsefed.units import SECONDS_PER_HOUR

HISTORY_FILE_NAME = "history"
SAVE_INTERVAL_SECONDS = SECONDS_PER_HOUR

_COMPACTION_FACTOR = 1.25
# Resampling changes old rows slightly when the grid moves. That is no reason to write them again.
_RELATIVE_TOLERANCE = 0.02

_logger = logging.getLogger(__name__)


@dataclass(frozen=True, slots=True)
class _HistoryRecord:
    columns: tuple[str, ...]


class TelemetryHistory:
    """The stored rows of `columns`. A storage error is logged, and the next call tries again."""

    def __init__(self, storage: StateStorage, columns: tuple[str, ...]) -> None:
        self._storage = storage
        self._columns = columns
        self._rows: NDArray[np.void] = np.empty(0, _create_row_type(len(columns)))
        self._is_loaded = self._can_append = self._has_failed = False

    def add_stored_rows(self, telemetry: Telemetry) -> Telemetry:
        """Return `telemetry` with the stored rows that it lacks, up to its last row."""
        self._load_rows()
        missing_count = _get_capacity(telemetry) - telemetry.row_count
        if telemetry.row_count == 0 or len(self._rows) == 0:
            return telemetry
        values = self._align_rows(telemetry, max(missing_count, 0))
        added_count = len(values) - telemetry.row_count
        np.copyto(values[added_count:], telemetry.values, where=_has_value(telemetry)[:, None])
        if np.array_equal(values, telemetry.values, equal_nan=True):
            return telemetry  # The smallest tier has no room for a copy.
        start_time = telemetry.start_time - added_count * telemetry.interval_seconds
        return replace(telemetry, start_time=start_time, values=values)

    def save_rows(self, telemetry: Telemetry, minimum_seconds: float) -> None:
        """Store the new rows of `telemetry`, if they cover at least `minimum_seconds`."""
        self._load_rows()
        is_stored = np.isclose(
            self._align_rows(telemetry, 0), telemetry.values, _RELATIVE_TOLERANCE, equal_nan=True
        )
        indices = np.flatnonzero(_has_value(telemetry) & ~is_stored.all(axis=1))
        is_due = len(indices) >= max(minimum_seconds / telemetry.interval_seconds, 1)
        if not (self._is_loaded and is_due):
            return
        new_rows = np.empty(len(indices), self._rows.dtype)
        new_rows["time"] = telemetry.timestamps[indices]
        new_rows["values"] = telemetry.values[indices]
        try:
            self._write_rows(new_rows, _get_capacity(telemetry))
        except OSError as error:
            self._report_failure(error)

    def _align_rows(self, telemetry: Telemetry, maximum_earlier_count: int) -> Floats:
        """Return the stored values on the grid of `telemetry`, extended to earlier stored rows."""
        offsets = np.rint((self._rows["time"] - telemetry.start_time) / telemetry.interval_seconds)
        is_inside = (offsets >= -maximum_earlier_count) & (offsets < telemetry.row_count)
        indices = offsets[is_inside].astype(np.intp)
        first_index = indices.min(initial=0)
        shape = telemetry.row_count - first_index, len(self._columns)
        values = np.full(shape, np.nan, np.float32)
        values[indices - first_index] = self._rows["values"][is_inside]
        return values

    def _write_rows(self, new_rows: NDArray[np.void], capacity: int) -> None:
        rows = np.concatenate([self._rows, new_rows])
        # A failed append can leave part of a frame, which would hide all later ones.
        can_append, self._can_append = self._can_append, False
        if can_append and len(rows) <= _COMPACTION_FACTOR * capacity and self._has_file():
            append_frame(self._storage, HISTORY_FILE_NAME, new_rows.tobytes())
        else:
            rows, record = rows[-capacity:], _HistoryRecord(self._columns)
            write_state(self._storage, HISTORY_FILE_NAME, record, [rows.tobytes()])
        self._rows, self._can_append, self._has_failed = rows, True, False

    def _has_file(self) -> bool:
        if file := self._storage.open(HISTORY_FILE_NAME):
            file.close()
        return file is not None

    def _load_rows(self) -> None:
        if self._is_loaded:
            return
        record, data = None, bytearray()
        try:
            record, frames = read_state(self._storage, HISTORY_FILE_NAME, _HistoryRecord)
            for frame in frames:
                data += frame
            self._can_append = record == _HistoryRecord(self._columns)
        except DecodeError as error:
            _logger.warning("lost the end of the state file %r: %s", HISTORY_FILE_NAME, error)
        except OSError as error:
            self._report_failure(error)
            return
        self._is_loaded = True
        if record is not None:
            stored_rows = np.frombuffer(data, _create_row_type(len(record.columns)))
            self._rows = np.empty(len(stored_rows), self._rows.dtype)
            self._rows["time"] = stored_rows["time"]
            # A new model can read other columns.
            stored_columns = dict(zip(record.columns, stored_rows["values"].T, strict=True))
            for index, name in enumerate(self._columns):
                self._rows["values"][:, index] = stored_columns.get(name, np.nan)

    def _report_failure(self, error: OSError) -> None:
        if not self._has_failed:
            _logger.error("the state file %r failed: %s", HISTORY_FILE_NAME, error)
        self._has_failed = True


def _create_row_type(column_count: int) -> np.dtype[np.void]:
    return np.dtype([("time", "<f8"), ("values", "<f4", (column_count,))])


def _get_capacity(telemetry: Telemetry) -> int:
    return min(int(FOLLOWED_SECONDS / telemetry.interval_seconds) + 1, HISTORY_ROW_COUNT)


def _has_value(telemetry: Telemetry) -> NDArray[np.bool_]:
    return np.asarray(~np.isnan(telemetry.values).all(axis=1))

"""Distinguishes a row after a backward clock step from a late row or a repeated line.

All three give the same file, so the device's clock must decide. It removes no row, because it may
be wrong itself.
"""

import logging
import math
from contextlib import suppress
from dataclasses import dataclass

import numpy as np
from numpy.typing import NDArray

from sparsefed.device.observer import LoggingObserver
from sparsefed.device.state.state_files import load_record, overwrite_record
from sparsefed.device.state.storage import StateStorage
from sparsefed.telemetry.measurements import Telemetry

CURRENT_ROW_FILE_NAME = "current-row"

# A row that is dated by the start of its interval is the newest one until it is this old.
_CURRENT_ROW_INTERVAL_COUNT = 2

_logger = logging.getLogger(__name__)


@dataclass(frozen=True, slots=True)
class _CurrentRowRecord:
    time: float


class CurrentRowTracker:
    """A row is current if it was written last, and the rows with later dates are dated ahead."""

    def __init__(self, storage: StateStorage) -> None:
        self._storage = storage
        # Every comparison with an unknown time is false.
        self._written_time = self._latest_time = self._interval = self._confirmed_time = math.nan
        # The timestamp of the last row that arrived on schedule, and the wall time then.
        self._reference_time = self._arrival_time = math.nan
        self._has_seen_arrival = False  # The rows at the start have arrived at an unknown time.
        with suppress(OSError):
            observer = LoggingObserver()
            if record := load_record(storage, CURRENT_ROW_FILE_NAME, _CurrentRowRecord, observer):
                self._confirmed_time = record.time

    def record_rows(
        self,
        rows: Telemetry,
        written_time: float,
        new_times: NDArray[np.float64],
        wall_time: float,
    ) -> bool:
        """Return whether `wall_time` shows that the row at `written_time` was just measured.

        It then has the delay of the previous row. A late row or a copy has at least an interval
        more, whether the rows are dated by the start or by the end of their interval.
        """
        observed_rows = np.flatnonzero(~np.isnan(rows.values[:, 0]))
        if not len(observed_rows) or rows.find_nearest_rows(written_time) not in observed_rows:
            self._written_time = math.nan
            return False
        indices = np.append(rows.find_nearest_rows(written_time), observed_rows[-1])
        previous_time, is_start = self._written_time, math.isnan(self._interval)
        self._written_time, self._latest_time = rows.timestamps[indices].tolist()
        self._interval = rows.interval_seconds
        if indices[1] in rows.find_nearest_rows(new_times):
            self._reference_time, self._arrival_time = self._latest_time, wall_time
            self._has_seen_arrival = not is_start
            return False
        expected_time = self._reference_time + wall_time - self._arrival_time
        if not self._has_seen_arrival and self._is_current_at(wall_time):
            if is_start or self._is_written_row(previous_time):
                return False
            expected_time = self._written_time
        if self._is_written_row(self._reference_time) or not self._is_written_row(expected_time):
            return False
        self._reference_time, self._arrival_time = self._written_time, wall_time
        self._has_seen_arrival = True
        self._confirm_written_row()
        return True

    def find_current_time(self, wall_time: float) -> float | None:
        """Return the timestamp of the current row, or None if no row is known to be dated ahead."""
        time = self._written_time
        if self._is_current_at(wall_time):
            self._confirm_written_row()
        is_current = time < self._latest_time and self._is_written_row(self._confirmed_time)
        return time if is_current else None

    def _is_current_at(self, wall_time: float) -> bool:
        """Return whether `wall_time` is near the written row, and well before the latest one."""
        interval = self._interval
        is_recent = abs(wall_time - self._written_time) <= _CURRENT_ROW_INTERVAL_COUNT * interval
        # A row that is dated by the end of its interval is ahead of a correct clock too.
        return is_recent and wall_time + interval < self._latest_time

    def _is_written_row(self, time: float) -> bool:
        return abs(time - self._written_time) < self._interval / 2

    def _confirm_written_row(self) -> None:
        """Store the result, because the clock may no longer show it after a restart."""
        if self._written_time == self._latest_time or self._is_written_row(self._confirmed_time):
            return
        self._confirmed_time = self._written_time
        try:
            record = _CurrentRowRecord(self._confirmed_time)
            overwrite_record(self._storage, CURRENT_ROW_FILE_NAME, record)
        except OSError as error:
            _logger.warning("cannot write the state file %r: %s", CURRENT_ROW_FILE_NAME, error)

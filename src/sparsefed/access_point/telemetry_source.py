"""The rows that a device trains on and forecasts from: its file and its history, cleaned."""

from pathlib import Path

import numpy as np
from numpy.typing import NDArray

from sparsefed.access_point.current_row import CurrentRowTracker
from sparsefed.access_point.fault_log import FaultLog
from sparsefed.access_point.freshness import FreshnessMonitor
from sparsefed.access_point.history import SAVE_INTERVAL_SECONDS, TelemetryHistory
from sparsefed.device.host import Host
from sparsefed.device.state.storage import StateStorage
from sparsefed.forecasting.bounds import limit_to_recorded_range
from sparsefed.forecasting.cleaning.cleaner import CleanedTelemetry, clean_telemetry
from sparsefed.forecasting.features import HISTORY_ROW_COUNT, Floats
from sparsefed.protocol.faults import DeviceFault
from sparsefed.telemetry.faults import FileFault
from sparsefed.telemetry.follower import TelemetryFollower
from sparsefed.telemetry.measurements import Telemetry
from sparsefed.telemetry.read_options import ReadOptions
from sparsefed.units import SECONDS_PER_DAY

_FILE_FAULT_KINDS = {
    FileFault.WRONG_DATES: DeviceFault.WRONG_DATES,
    FileFault.COUNTER: DeviceFault.COUNTER,
}
# The follower omits invalid and misdated rows.
_UNTRAINABLE_FILE_FAULTS = frozenset(FileFault) - {FileFault.INVALID_ROWS, FileFault.WRONG_DATES}
_UNTRAINABLE_VALUE_FAULTS = DeviceFault.COUNTER | DeviceFault.STUCK


def clean_newest_rows(rows: Telemetry, row_limit: int) -> tuple[CleanedTelemetry, Floats]:
    """Return the newest `row_limit` of `rows`, and the first column of all `rows`, both cleaned."""
    cleaned = clean_telemetry(rows.select_newest_rows(row_limit))
    if rows.row_count <= row_limit:
        return cleaned, cleaned.telemetry.values[:, 0]
    target = clean_telemetry(rows.select_columns(rows.columns[:1])).telemetry
    # Only this one may have been converted.
    limited = limit_to_recorded_range(target.values[:, 0], target, target.columns[0], 1)
    return cleaned, limited.astype(np.float32, copy=False)


class TelemetrySource:
    """`columns` starts with the target. No method raises InputError for a bad file.

    The constructor does, unless `is_reopened` says that the process has already accepted the file.
    """

    def __init__(
        self,
        path: Path,
        columns: tuple[str, ...],
        read_options: ReadOptions,
        storage: StateStorage,
        host: Host,
        fault_log: FaultLog,
        row_limit: int,
        is_reopened: bool = False,
    ) -> None:
        self._row_limit = row_limit
        self._path = path
        self._fault_log = fault_log
        self._history = TelemetryHistory(storage, columns, read_options)
        known_time = self._history.get_last_time()
        self._follower = TelemetryFollower(
            path, columns, read_options, HISTORY_ROW_COUNT, host.get_uptime, known_time
        )
        self._host, self._start_uptime = host, host.get_uptime()
        self.freshness = FreshnessMonitor(host)
        self.current_row = CurrentRowTracker(storage)
        self._follower.known_interval = self._history.estimate_interval()
        self._follower.repeats_known_rows = self._history.is_repeated_by
        self._new_times: NDArray[np.float64] = np.empty(0)
        rows = self._follower.poll() if is_reopened else self._follower.start()
        self._recent_rows = rows.select_newest_rows(HISTORY_ROW_COUNT)
        self._adopt_rows(rows)

    def get_telemetry(self) -> Telemetry:
        """Return the same rows until the next `poll`, so that all readers agree on row indices."""
        return self._cleaned.telemetry

    def get_whole_target(self) -> Floats:
        """Return the target with the rows that `row_limit` excludes. A weekly job needs them."""
        return self._whole_target

    def pop_new_times(self) -> NDArray[np.float64]:
        """Return the timestamps of the rows that were added or changed since the last call."""
        new_times, self._new_times = self._new_times, np.empty(0)
        return new_times

    def poll(self) -> None:
        """Read the new rows, and record the faults that are present."""
        if (rows := self._follower.poll()) is not self._file_rows:
            # The first content of a device's first file is its past, like that at the start.
            if self._file_rows.row_count or self._follower.known_interval:
                self._record_new_rows(rows.select_newest_rows(HISTORY_ROW_COUNT))
            self._adopt_rows(rows)
        for file_fault, message in self._follower.faults.items():
            kind = _FILE_FAULT_KINDS.get(file_fault, DeviceFault.INVALID_FILE)
            self._fault_log.record_fault(kind, file_fault, message)
        if self._follower.is_awaiting_rewrite() and not self._file_rows.row_count:
            return  # The file has rows, which the follower still withholds.
        fault = self.freshness.find_fault()
        if fault is None or fault.kind is not DeviceFault.STALE:
            # Every boot starts without current rows.
            self._fault_log.clear_fault(DeviceFault.STALE)
        if fault is not None:
            effect = "stops" if fault.stops_training else "continues only while new rows arrive"
            message = f"{self._path}: {fault.message}; training {effect}"
            self._fault_log.record_fault(fault.kind, effect, message)

    def has_ambiguous_file(self) -> bool:
        return FileFault.AMBIGUOUS in self._follower.faults

    def allows_training(self) -> bool:
        """Return False while the newest rows would teach the shared model a fault."""
        telemetry, freshness_fault = self._cleaned.telemetry, self.freshness.find_fault()
        has_faulty_target = any(
            fault.kind & _UNTRAINABLE_VALUE_FAULTS
            for fault in self._cleaned.faults
            if (fault.column, fault.end_time) == (telemetry.columns[0], telemetry.end_time)
        )
        return not (
            has_faulty_target
            or (freshness_fault is not None and freshness_fault.stops_training)
            or self._follower.faults.keys() & _UNTRAINABLE_FILE_FAULTS
        )

    def save_history(self) -> None:
        """Store the rows that are not yet due for it, before a shutdown."""
        self._save_departing_rows(rows := self._follower.poll())
        self._history.save_rows(rows.select_newest_rows(HISTORY_ROW_COUNT), minimum_seconds=0)

    def _record_new_rows(self, rows: Telemetry) -> None:
        """A row that the history has is not new, although the file may have gained it only now."""
        times = self._follower.new_times
        indices, earlier = rows.find_nearest_rows(times), self._recent_rows
        # The other `kind` imports `numpy.ma`, for which the smallest tier has no memory.
        is_new = np.isin(indices, self._history.find_new_rows(rows), kind="table")
        is_new &= ~np.isin(indices, self._history.find_revised_rows(rows, indices[indices >= 0]))
        if earlier.row_count and len(times):
            # The history may have a similar value: of a partial row, or from before a clock step.
            earlier_indices = earlier.find_nearest_rows(times)
            is_inside = (indices >= 0) & (earlier_indices >= 0)
            is_inside &= earlier_indices < earlier.row_count
            changes = rows.values[indices[is_inside]] - earlier.values[earlier_indices[is_inside]]
            is_new[is_inside] |= (np.abs(changes) > 0).any(axis=1)
            is_new |= (indices == rows.row_count - 1) & (earlier_indices != earlier.row_count - 1)
        is_new &= times >= self._compute_minimum_new_time(rows)
        self._new_times = np.append(self._new_times, times[is_new])

    def _compute_minimum_new_time(self, rows: Telemetry) -> float:
        """Return the timestamp before which `rows` are an export of the time before the start.

        The history cannot show which of those were forecast: a kill loses its last hour.
        """
        earlier, tolerance = self._recent_rows, rows.interval_seconds / 2
        if earlier.row_count:
            # Without a backward clock step, only an export grows before its first row.
            is_step = self._follower.last_written_time < earlier.start_time - tolerance
            is_step |= rows.end_time < earlier.end_time - tolerance
            # The second row of a file looks newest first after such a step.
            is_step |= len(self._follower.new_times) == 1
            return -np.inf if is_step else earlier.start_time - tolerance
        if not self._history.is_repeated_by(rows):
            return -np.inf
        # The device's clock may still be unset.
        current_time = max(self._host.get_wall_time(), rows.end_time)
        return current_time - (self._host.get_uptime() - self._start_uptime)

    def _save_departing_rows(self, rows: Telemetry) -> None:
        """After a step back or a long step ahead, the follower may drop the earlier rows."""
        earlier = self._recent_rows
        if not -earlier.interval_seconds / 2 <= rows.end_time - earlier.end_time <= SECONDS_PER_DAY:
            self._history.save_rows(earlier, minimum_seconds=0)

    def _adopt_rows(self, rows: Telemetry) -> None:
        self._file_rows = rows
        self.freshness.record_telemetry(rows)
        self._save_departing_rows(rows)
        self._recent_rows = rows = rows.select_newest_rows(HISTORY_ROW_COUNT)
        time, new_times = self._follower.last_written_time, self._follower.new_times
        if self.current_row.record_rows(rows, time, new_times, self._host.get_wall_time()):
            self._new_times = np.append(self._new_times, time)  # Also if it equals an earlier row.
        all_rows = self._history.add_stored_rows(rows)
        self._cleaned, self._whole_target = clean_newest_rows(all_rows, self._row_limit)
        self._fault_log.record_value_faults(self._path, self._cleaned.faults)
        self._history.save_rows(rows, SAVE_INTERVAL_SECONDS)
        self._follower.known_interval = self._history.estimate_interval()

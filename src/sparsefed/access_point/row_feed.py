"""The rows that a device trains on and forecasts from: its row log on a grid, cleaned.

Theory of operation. `poll` commits the source's new rows, and makes the oldest pending ones due.
The telemetry then ends with the last due row, so a backlog that spans a clock step is forecast in
parts, each on its own grid. `confirm_forecasts` commits that they are written. During a backlog,
`read_ahead` adds pending rows, so that the present load does not wait for the forecasts.
"""

import math
from pathlib import Path

import numpy as np

from sparsefed.access_point.fault_log import FaultLog
from sparsefed.access_point.freshness import FreshnessMonitor
from sparsefed.device.host import Host
from sparsefed.device.state.storage import StateStorage
from sparsefed.forecasting.bounds import limit_to_recorded_range
from sparsefed.forecasting.cleaning.cleaner import CleanedTelemetry, clean_telemetry
from sparsefed.forecasting.features import HISTORY_ROW_COUNT, Floats
from sparsefed.protocol.faults import DeviceFault
from sparsefed.samples.csv_rows import CsvRows
from sparsefed.samples.row_log import MAXIMUM_DUE_ROW_COUNT, Doubles, RowLog, get_history_capacity
from sparsefed.samples.row_source import RowSource
from sparsefed.samples.sample import DEFAULT_INTERVAL_SECONDS, SampleSource, Schema
from sparsefed.samples.sampled_rows import SampledRows
from sparsefed.telemetry import counters, time_grid
from sparsefed.telemetry.faults import FileFault, FileFaults
from sparsefed.telemetry.importer import describe_negative_target
from sparsefed.telemetry.measurements import Telemetry
from sparsefed.telemetry.read_options import ReadOptions, format_fault

_MAXIMUM_PENDING_ROW_COUNT = 100_000  # Limits the memory of `read_ahead`.
_CHECKED_ROW_COUNT = 288
_FILE_FAULT_KINDS = {
    FileFault.WRONG_DATES: DeviceFault.WRONG_DATES,
    FileFault.COUNTER: DeviceFault.COUNTER,
}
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


def open_row_source(
    telemetry: Path | SampleSource,
    options: ReadOptions,
    columns: tuple[str, ...],
    storage: StateStorage,
    host: Host,
) -> RowSource:
    """Return the source that fills the row log in `storage`. `columns` starts with the target."""
    log = RowLog(storage, columns, options)
    if isinstance(telemetry, Path):
        return CsvRows(telemetry, options, log, host)
    interval = options.interval_seconds or DEFAULT_INTERVAL_SECONDS
    return SampledRows(telemetry, Schema(interval, columns, options.counter_columns), log, host)


class RowFeed:
    """No method raises InputError for bad input.

    The constructor does, unless `is_reopened` says that the process has already accepted it.
    """

    def __init__(
        self,
        row_source: RowSource,
        options: ReadOptions,
        host: Host,
        fault_log: FaultLog,
        row_limit: int,
        is_reopened: bool = False,
    ) -> None:
        self.row_source, self._log = row_source, row_source.log
        self.due_times: Doubles = np.empty(0)
        """The timestamps of the rows to forecast before `confirm_forecasts`."""
        self.due_clock_times: Doubles = np.empty(0)
        """Their times on the source's clock."""
        self.has_earlier_run = len(self._log.list_rows()[0]) > 0
        self._committed_checkpoint = self._log.checkpoint
        self.freshness = FreshnessMonitor(host, row_source.has_past)
        self._options, self._fault_log, self._row_limit = options, fault_log, row_limit
        self._due_count, self._has_input, self._is_outdated = 0, False, True
        self._is_starting = True  # Until all input from before the start is read.
        self._grid_time: float | None = None
        self._value_faults: FileFaults = {}
        columns = self._log.columns
        self._adopt_rows(
            Telemetry(
                0,
                row_source.interval_seconds or 1,
                columns,
                np.empty((0, len(columns)), np.float32),
            )
        )
        self._is_recovering = self._log.recovered_seconds > 0
        self._has_input = row_source.read_rows()
        if not is_reopened:
            row_source.check_start()
        if isinstance(row_source, SampledRows):  # The next read replaces its faults.
            self._record_file_faults()
        self._select_due_rows()

    @property
    def has_backlog(self) -> bool:
        """Whether the next `poll` may have due rows without any new input."""
        return bool(self.row_source.interval_seconds and self._log.pending_count) or self._has_input

    @property
    def has_later_rows(self) -> bool:
        """Whether pending rows follow the due ones."""
        return bool(self.row_source.interval_seconds) and self._log.pending_count > self._due_count

    @property
    def can_read_ahead(self) -> bool:
        if isinstance(self.row_source, SampledRows) and self.row_source.has_lagging_copy():
            return False
        # A lower `row_limit` is that of the smallest tier.
        limit = self._row_limit if self._row_limit < HISTORY_ROW_COUNT else math.inf
        return self._log.pending_count < min(limit, _MAXIMUM_PENDING_ROW_COUNT)

    def get_telemetry(self) -> Telemetry:
        """Return the same rows until the next `poll`, so that all readers agree on row indices."""
        return self._cleaned.telemetry

    def get_whole_target(self) -> Floats:
        """Return the target with the rows that `row_limit` excludes. A weekly job needs them."""
        return self._whole_target

    def poll(self) -> None:
        """Read the new rows, and record the faults that are present."""
        if not (self._due_count or len(self.due_times)):
            if not (self._log.pending_count and self.row_source.interval_seconds):
                self._has_input = self.row_source.read_rows()
            self._select_due_rows()
        self._record_file_faults()
        self._is_starting &= self.has_backlog
        has_newer_rows = self._is_starting or self._log.pending_count > self._due_count > 0
        fault = None if has_newer_rows else self.freshness.find_fault()
        if fault is None or fault.kind is not DeviceFault.STALE:
            # Every boot starts without current rows.
            self._fault_log.clear_fault(DeviceFault.STALE)
        if fault is not None:
            effect = "stops" if fault.stops_training else "continues only while new rows arrive"
            message = f"{self.row_source.name}: {fault.message}; training {effect}"
            self._fault_log.record_fault(fault.kind, effect, message)

    def read_ahead(self) -> bool:
        """Read without changing the due rows. Return whether there was any input."""
        if has_input := self.row_source.read_rows():
            self._commit_rows()
        self._record_file_faults()
        return has_input

    def confirm_forecasts(self) -> None:
        if self._due_count or self._log.checkpoint != self._committed_checkpoint:
            self._log.pending_count -= min(self._due_count, self._log.pending_count)
            self._commit_rows()
        self._due_count, self.due_times, self.due_clock_times = 0, np.empty(0), np.empty(0)

    def has_ambiguous_file(self) -> bool:
        return FileFault.AMBIGUOUS in self.row_source.faults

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
            or (self._value_faults | self.row_source.faults).keys() & _UNTRAINABLE_FILE_FAULTS
        )

    def save_history(self) -> None:
        """Store every row on flash, before a shutdown. The next start forecasts the unread ones."""
        self.row_source.read_rows()
        self._commit_rows(is_final=True)

    def _record_file_faults(self) -> None:
        path = Path(self.row_source.name)
        for file_fault, message in (self._value_faults | self.row_source.faults).items():
            kind = _FILE_FAULT_KINDS.get(file_fault, DeviceFault.INVALID_FILE)
            self._fault_log.record_fault(kind, file_fault, format_fault(path, message))

    def _commit_rows(self, is_final: bool = False) -> None:
        self._log.commit(self.row_source.interval_seconds or DEFAULT_INTERVAL_SECONDS, is_final)
        self._committed_checkpoint = self._log.checkpoint

    def _select_due_rows(self) -> None:
        source, log, interval = self.row_source, self._log, self.row_source.interval_seconds
        # Without a journal, the next kill would count as a power loss too.
        if self._has_input or self._is_recovering:
            self._is_recovering = False
            self._commit_rows()
        if not interval or not (log.pending_count or (source.has_rows and self._is_outdated)):
            return
        times = log.list_rows()[0]
        self._adopt_due_rows(_count_due_rows(times[len(times) - log.pending_count :], interval))
        if len(self.due_times) > 1:
            # Later rows can make the cleaner remove a row, which then gets no forecast.
            telemetry = self.get_telemetry()
            rows = telemetry.find_nearest_rows(self.due_times).clip(0, telemetry.row_count - 1)
            if len(removed_times := self.due_times[np.isnan(telemetry.values[rows, 0])]):
                due_times = times[len(times) - log.pending_count :][: self._due_count]
                self._adopt_due_rows(int((due_times <= removed_times[0]).sum()))

    def _adopt_due_rows(self, due_count: int) -> None:
        """Make the oldest `due_count` pending rows due, and the end of the telemetry."""
        source, log, interval = self.row_source, self._log, self.row_source.interval_seconds
        times, has_target = log.list_rows()
        start, self._due_count = len(times) - log.pending_count, due_count
        due = slice(start, start + due_count)
        self.due_times = times[due][has_target[due]]
        self.due_clock_times = source.list_row_times(log.pending_count)[:due_count][has_target[due]]
        if self._is_outdated and source.repeats_last_row and not log.pending_count:
            self.due_times = times[has_target][-1:]
            self.due_clock_times = source.list_row_times(1) - np.abs(times[-1:] - self.due_times)
        known_times = times[: due.stop] if log.pending_count else log.list_times()
        if len(known_times):
            self._is_outdated = False
            end_time = self._align_grid(known_times, interval)
            self._adopt_rows(log.create_telemetry(end_time, interval, len(times) - due.stop))

    def _align_grid(self, times: Doubles, interval: float) -> float:
        """Return the grid time of the last of `times`. Jitter does not move the grid."""
        if self._grid_time is None:
            self._grid_time = time_grid.estimate_phase(times[-_CHECKED_ROW_COUNT:], interval)
        time = float(times[-1])
        grid_time = self._grid_time + round((time - self._grid_time) / interval) * interval
        self._grid_time = round(grid_time, 6) if abs(grid_time - time) <= interval / 4 else time
        return self._grid_time

    def _adopt_rows(self, rows: Telemetry) -> None:
        self.freshness.record_telemetry(rows, self._is_starting)
        self._value_faults = {}
        for name, column in zip(rows.columns, rows.values[-_CHECKED_ROW_COUNT:].T, strict=True):
            values = column[~np.isnan(column)].astype(np.float64)
            if message := counters.describe_undeclared_counter(name, values, self._options):
                self._value_faults[FileFault.COUNTER] = message
        target, is_file = rows.values[:, 0], isinstance(self.row_source, CsvRows)
        if message := describe_negative_target(rows.columns[0], target, self._options, is_file):
            self._value_faults[FileFault.INVALID_ROWS] = f"the column {message}"
        self._cleaned, self._whole_target = clean_newest_rows(rows, self._row_limit)
        self._fault_log.record_value_faults(self.row_source.name, self._cleaned.faults)


def _count_due_rows(times: Doubles, interval: float) -> int:
    """Return how many of the pending `times` have their own rows on the grid of the last one."""
    times = times[:MAXIMUM_DUE_ROW_COUNT]
    is_following = np.diff(times) >= 0.75 * interval
    is_following &= times[1:] - times[:1] < get_history_capacity(interval) * interval / 2
    return min(len(times), 1 + int(is_following.cumprod().sum()))

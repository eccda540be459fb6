"""Counts what a device's forecasts and widths have achieved by day, while a gateway asks for it.

Theory of operation. A gateway accepts each day once, so a day must not be reported before its end.
The first outcome of the next day finishes it. An outcome of any other day can have a wrong date,
and only suspends it. If the dates return, the day continues, with the rows that were dated earlier
meanwhile. Otherwise it is finished once it is known to have ended.
"""

import contextlib
import math
from collections.abc import Collection, Iterable, Mapping
from dataclasses import dataclass
from datetime import datetime
from typing import Any, NamedTuple

import numpy as np

from sparsefed.access_point.counts_file import CountsFile
from sparsefed.access_point.width.decision import Width, WidthPolicy
from sparsefed.access_point.width.replay import find_congested_rows
from sparsefed.device.observer import Observer
from sparsefed.device.state.storage import StateStorage
from sparsefed.forecasting.architecture import ForecasterConfig
from sparsefed.forecasting.features import compute_target_scale
from sparsefed.protocol.impact import MAXIMUM_REPORTED_DAY_COUNT, ImpactCounts, encode_error_level
from sparsefed.protocol.messages import MAXIMUM_ERROR_PERCENT
from sparsefed.telemetry.measurements import Telemetry, apply_log_scale
from sparsefed.units import SECONDS_PER_DAY, SECONDS_PER_HOUR

_FILE_NAME = "impact"
_MINIMUM_DAY_SECONDS = SECONDS_PER_HOUR  # A count of fewer rows would reveal single ones.
_STORED_ORIGIN_COUNT = 64  # The record must fit one block.


class RowOutputs(NamedTuple):
    forecast: float
    regression_forecast: float
    is_wide: bool
    """In the row after the origin."""


@dataclass(slots=True)
class _OpenDay:
    day: int
    row_count: int = 0
    seconds: float = 0.0
    wide_seconds: float = 0.0
    congested_seconds: float = 0.0
    squared_error: float = 0.0
    squared_regression_error: float = 0.0
    suspended_seconds: float = 0.0
    """Of the rows that other days have counted since the last row of this one."""

    def add_sums(self, other: "_OpenDay") -> None:
        self.row_count += other.row_count
        self.seconds += other.seconds
        self.wide_seconds += other.wide_seconds
        self.congested_seconds += other.congested_seconds
        self.squared_error += other.squared_error
        self.squared_regression_error += other.squared_regression_error


@dataclass(frozen=True, slots=True)
class _PendingOutputs:
    origin_time: float
    forecast: float
    regression_forecast: float
    is_wide: bool


@dataclass(slots=True)
class _ImpactRecord:
    group: int = 0
    open_day: _OpenDay | None = None
    finished_days: tuple[ImpactCounts, ...] = ()
    """Until a gateway has them."""
    suspended_days: tuple[_OpenDay, ...] = ()
    pending: tuple[_PendingOutputs, ...] = ()


class ImpactCounter:
    """A power loss costs under an hour of rows."""

    def __init__(
        self,
        config: ForecasterConfig,
        width_policy: WidthPolicy | None,
        storage: StateStorage | None,
        observer: Observer | None = None,
        journal_entries: dict[str, bytes] | None = None,
    ) -> None:
        self._config, self._width_policy = config, width_policy
        self._file = CountsFile(_FILE_NAME, _ImpactRecord, storage, observer, journal_entries)
        self._record, self._is_loaded = _ImpactRecord(), False
        self._pending_outputs: dict[float, RowOutputs] = {}
        with contextlib.suppress(OSError):  # The runner repeats the call and reports it.
            self.load_counts()

    @property
    def group(self) -> int:
        """0 while nothing is counted."""
        return self._record.group

    def load_counts(self) -> None:
        """Read the file once, or raise OSError. Nothing is counted or saved before that."""
        if not self._is_loaded and (record := self._file.load_record()):
            self._record = record
            self._pending_outputs = {
                x.origin_time: RowOutputs(x.forecast, x.regression_forecast, x.is_wide)
                for x in record.pending
            }
        self._is_loaded = True

    def list_counts(self) -> tuple[ImpactCounts, ...]:
        return self._record.finished_days

    def receive_reply(self, group: int, sent_counts: Collection[ImpactCounts]) -> None:
        """Drop the days that a gateway has, and with another `group` also the unfinished one."""
        record = self._record
        days = tuple(day for day in record.finished_days if group and day not in sent_counts)
        if (group, days) != (record.group, record.finished_days):
            if group != record.group:
                record.open_day, record.suspended_days, self._pending_outputs = None, (), {}
            record.group, record.finished_days = group, days
            self._write_record()

    def record_coordinator_time(self, unix_time: float) -> None:
        """Finish the earlier days if the newest rows have the true date."""
        record, today = self._record, unix_time // SECONDS_PER_DAY
        if record.suspended_days and record.open_day and record.open_day.day == today:
            self._finish_days([sums for sums in record.suspended_days if sums.day < today])

    def record_lines(self, telemetry: Telemetry, lines: Iterable[Mapping[str, Any]]) -> None:
        """Like `record_outputs`, for the fields of output lines."""
        outputs = {
            datetime.fromisoformat(line["origin_timestamp"]).timestamp(): RowOutputs(
                line["forecast"], line["regression_forecast"], line.get("width") == Width.WIDE
            )
            for line in lines
        }
        self.record_outputs(telemetry, outputs)

    def record_outputs(self, telemetry: Telemetry, outputs: Mapping[float, RowOutputs]) -> None:
        """Add `outputs`, by origin time, and count all whose outcome `telemetry` has."""
        if not (self.group and outputs):
            return
        steps, pending = self._config.horizon_steps, {**self._pending_outputs, **outputs}
        times = np.array(list(pending))
        rows = telemetry.find_nearest_rows(times).astype(np.intp)
        # More samples may yet change the newest row, so it is no outcome.
        newest_row = int(telemetry.find_nearest_rows(max(outputs)))
        is_closed = rows + steps < newest_row
        is_open = ~is_closed & (rows <= newest_row)  # A later row is from before a clock step.
        self._pending_outputs = {time: pending[time] for time in times[is_open].tolist()}
        is_closed &= rows >= 0
        if is_closed.any():
            self._count_rows(telemetry, rows[is_closed], np.array([*pending.values()])[is_closed])
        if self._is_loaded:
            self._file.update_record(self._create_record)

    def save_counts(self) -> None:
        if self._file.unsaved_seconds or self._pending_outputs:
            self._write_record()

    def _count_rows(self, telemetry: Telemetry, rows: np.ndarray, outputs: np.ndarray) -> None:
        target, policy = telemetry.get_column(self._config.target_column), self._width_policy
        outcome_rows, interval = rows + self._config.horizon_steps, telemetry.interval_seconds
        scale = self._config.design.target_scale or compute_target_scale(target)
        logs = apply_log_scale(np.array([*outputs.T[:2], target[outcome_rows]]), scale)
        squared_errors = np.square(logs[:2] - logs[2], dtype=np.float64)
        is_wide, is_congested = outputs[:, 2] > 0, np.zeros(len(rows), np.bool_)
        if policy:
            is_congested = find_congested_rows(target[rows + 1], policy) & ~is_wide
        days = ((telemetry.start_time + interval * outcome_rows) // SECONDS_PER_DAY).clip(0)
        is_known = np.isfinite(squared_errors).all(axis=0) & np.isfinite(target[rows + 1])
        for day in dict.fromkeys(days[is_known].tolist()):
            sums, is_counted = self._open_day(int(day)), is_known & (days == day)
            error, regression_error = squared_errors[:, is_counted].sum(axis=1).tolist()
            sums.squared_error += error
            sums.squared_regression_error += regression_error
            sums.row_count += int(is_counted.sum())
            sums.seconds += interval * int(is_counted.sum())
            sums.wide_seconds += interval * int(is_wide[is_counted].sum())
            sums.congested_seconds += interval * int(is_congested[is_counted].sum())
            for other in self._record.suspended_days:
                other.suspended_seconds += interval * int(is_counted.sum())
        suspended_days = self._record.suspended_days
        self._finish_days([x for x in suspended_days if x.suspended_seconds >= SECONDS_PER_DAY])
        self._file.unsaved_seconds += interval * len(rows)

    def _open_day(self, day: int) -> _OpenDay:
        record, previous = self._record, self._record.open_day
        if previous is not None and previous.day == day:
            return previous
        days = {sums.day: sums for sums in record.suspended_days}
        is_resumed = day in days
        record.open_day = sums = days.pop(day, None) or _OpenDay(day)
        sums.suspended_seconds = 0.0
        if previous is not None and is_resumed and previous.day < day:
            sums.add_sums(previous)
        elif previous is not None:
            days[previous.day] = previous
        record.suspended_days = tuple(days.values())
        if previous is not None and not is_resumed and previous.day + 1 == day:
            self._finish_days([other for other in days.values() if other.day < day])
        self._finish_days(record.suspended_days[:-MAXIMUM_REPORTED_DAY_COUNT])
        return sums

    def _finish_days(self, days: Collection[_OpenDay]) -> None:
        record = self._record
        counts = [self._round_sums(sums) for sums in days if sums.seconds >= _MINIMUM_DAY_SECONDS]
        record.finished_days = (*record.finished_days, *counts)[-MAXIMUM_REPORTED_DAY_COUNT:]
        record.suspended_days = tuple(sums for sums in record.suspended_days if sums not in days)

    def _round_sums(self, sums: _OpenDay) -> ImpactCounts:
        percent, level = None, 0
        if sums.squared_regression_error:
            ratio = math.sqrt(sums.squared_error / sums.squared_regression_error)
            percent = round(min(100 * ratio, MAXIMUM_ERROR_PERCENT))
            level = encode_error_level(sums.squared_regression_error / sums.row_count)
        return ImpactCounts(
            sums.day,
            self.group,
            round(sums.seconds / 60),
            percent,
            round(sums.wide_seconds / 60) if self._width_policy else None,
            round(sums.congested_seconds / 60),
            level,
        )

    def _create_record(self) -> _ImpactRecord:
        pairs = list(self._pending_outputs.items())[-_STORED_ORIGIN_COUNT:]
        self._record.pending = tuple(
            _PendingOutputs(time, x.forecast, x.regression_forecast, bool(x.is_wide))
            for time, x in pairs
        )
        return self._record

    def _write_record(self) -> None:
        if self._is_loaded:
            self._file.save_record(self._create_record())

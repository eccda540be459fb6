"""Counts the outcomes of a device's surge flags and forecasts by day, for its check-ins."""

import contextlib
import math
from collections.abc import Callable
from dataclasses import dataclass
from datetime import datetime

import numpy as np

from sparsefed.access_point.counts_file import CountsFile
from sparsefed.access_point.forecast_stream import Forecast
from sparsefed.device.observer import Observer
from sparsefed.device.state.storage import StateStorage
from sparsefed.forecasting.architecture import ForecasterConfig
from sparsefed.forecasting.features import Floats, Rows, compute_target_scale
from sparsefed.forecasting.surge.onsets import (
    Mask,
    compute_default_margin,
    compute_onset_thresholds,
)
from sparsefed.protocol.messages import MAXIMUM_ERROR_PERCENT
from sparsefed.protocol.surges import REPORT_DAY_COUNT, SurgeCounts, count_level_alarms
from sparsefed.telemetry.measurements import Telemetry, apply_log_scale, list_origin_rows
from sparsefed.units import MINUTES_PER_DAY, SECONDS_PER_DAY

_FILE_NAME = "surges"
_MINIMUM_GAIN_DAYS = 0.5  # A gain from a few rows would stand for a whole day.
_STORED_DAY_COUNT = 2 * REPORT_DAY_COUNT  # A wrong clock adds days of its own.
_STORED_ORIGIN_COUNT = 64  # The record must fit one block.

Outputs = tuple[bool, tuple[float, ...] | None]
"""A row's flag, and the forecasts of the device and of its regression, if they are known."""


@dataclass(slots=True)
class _DayCounts:
    day: int
    covered_days: float = 0.0
    onset_count: int = 0
    flagged_onset_count: int = 0
    false_alarm_count: int = 0
    squared_error: float = 0.0
    squared_regression_error: float = 0.0


@dataclass(frozen=True, slots=True)
class _PendingOutputs:
    origin_time: float
    flag: bool
    forecasts: tuple[float, ...]


@dataclass(frozen=True, slots=True)
class _CountsRecord:
    days: tuple[_DayCounts, ...]
    pending: tuple[_PendingOutputs, ...] = ()


class SurgeCounter:
    """A row counts toward the UTC day of its outcome. A power loss costs under an hour of rows."""

    def __init__(
        self,
        config: ForecasterConfig,
        false_alarms_per_day: float,
        storage: StateStorage | None,
        observer: Observer | None = None,
        journal_entries: dict[str, bytes] | None = None,
    ) -> None:
        self._config = config
        self._false_alarms_per_day = false_alarms_per_day
        self._pending_outputs: dict[float, Outputs] = {}
        self._days: dict[int, _DayCounts] = {}
        self._file = CountsFile(_FILE_NAME, _CountsRecord, storage, observer, journal_entries)
        self._is_loaded = False
        with contextlib.suppress(OSError):  # The runner repeats the call and reports it.
            self.load_counts()

    def load_counts(self) -> None:
        """Read the file once, or raise OSError. No forecast is counted or saved before that."""
        if not self._is_loaded:
            record = self._file.load_record() or _CountsRecord(())
            self._days = {counts.day: counts for counts in record.days}
            self._pending_outputs = {x.origin_time: (x.flag, x.forecasts) for x in record.pending}
        self._is_loaded = True

    def record_forecasts(self, telemetry: Telemetry, forecasts: list[Forecast]) -> None:
        if not self._is_loaded:
            return
        outputs: dict[float, Outputs] = {}
        for line in forecasts:
            time = datetime.fromisoformat(line.origin_timestamp).timestamp()
            outputs[time] = line.surge, (line.forecast, line.regression_forecast)
        self.record_outputs(telemetry, outputs)

    def record_outputs(self, telemetry: Telemetry, outputs: dict[float, Outputs]) -> None:
        """Add `outputs`, by origin time, and count all whose outcome `telemetry` has."""
        interval, pending = telemetry.interval_seconds, self._pending_outputs | outputs
        origin_rows = telemetry.find_nearest_rows(list(pending)).tolist()
        # More samples may yet change the newest row, so it is no outcome. Nor are later rows,
        # which can remain from before a step of the clock.
        newest_row = telemetry.find_nearest_rows(max(outputs, default=telemetry.end_time))
        closed_rows = range(newest_row - self._config.horizon_steps)
        row_outputs, self._pending_outputs = {}, {}
        for row, (time, output) in zip(origin_rows, pending.items(), strict=True):
            if row in closed_rows:
                row_outputs[row] = output
            else:  # Also a row outside `telemetry`, which returns when the clock is set.
                self._pending_outputs[time] = output
        self._pending_outputs = dict(
            list(self._pending_outputs.items())[
                -self._config.horizon_steps - _STORED_ORIGIN_COUNT :
            ]
        )
        rows, days, is_onset = self._label_rows(
            telemetry, min(row_outputs, default=telemetry.row_count)
        )
        target = telemetry.get_column(self._config.target_column)
        scale = self._config.design.target_scale or compute_target_scale(target)
        for index in np.flatnonzero([row in row_outputs for row in rows]):
            counts, (flag, forecasts) = self._open_day(int(days[index])), row_outputs[rows[index]]
            if forecasts:
                outcome = target[rows[index] + self._config.horizon_steps]
                logs = apply_log_scale(np.array([*forecasts, outcome]), scale).tolist()
                counts.squared_error += (logs[0] - logs[2]) ** 2
                counts.squared_regression_error += (logs[1] - logs[2]) ** 2
            counts.covered_days += interval / SECONDS_PER_DAY
            if is_onset[index]:
                counts.onset_count += 1
                counts.flagged_onset_count += flag
            else:
                counts.false_alarm_count += flag
            self._file.unsaved_seconds += interval
        self._file.update_record(self._create_record)

    def create_counts(
        self, telemetry: Telemetry, predict_scores: Callable[[Rows], Floats | None]
    ) -> SurgeCounts:
        """Return the counts of the days before that of the newest row of `telemetry`."""
        last_day = get_last_finished_day(telemetry)
        period = range(last_day + 1 - REPORT_DAY_COUNT, last_day + 1)
        rows, days, is_onset = self._label_rows(telemetry, 0)
        is_in_period = (period.start <= days) & (days < period.stop)
        quiet_rows, level_counts = rows[is_in_period & ~is_onset], tuple[int, ...]()
        # Counts of 0 for rows without scores would lower the whole fleet's threshold.
        if len(quiet_rows) and (scores := predict_scores(quiet_rows)) is not None:
            day_count = int(is_in_period.sum()) * telemetry.interval_seconds / SECONDS_PER_DAY
            level_counts = count_level_alarms(scores, day_count)
        finished = [counts for day, counts in self._days.items() if day in period]
        return SurgeCounts(
            last_day,
            round(MINUTES_PER_DAY * sum(counts.covered_days for counts in finished)),
            sum(counts.onset_count for counts in finished),
            sum(counts.flagged_onset_count for counts in finished),
            sum(counts.false_alarm_count for counts in finished),
            self._false_alarms_per_day,
            level_counts,
            _compute_regression_percent(finished),
        )

    def save_counts(self) -> None:
        if self._days or self._pending_outputs:
            self._file.save_record(self._create_record())

    def _create_record(self) -> _CountsRecord:
        pairs = list(self._pending_outputs.items())[-_STORED_ORIGIN_COUNT:]
        pending = (_PendingOutputs(time, flag, values or ()) for time, (flag, values) in pairs)
        return _CountsRecord(tuple(self._days.values()), tuple(pending))

    def _open_day(self, day: int) -> _DayCounts:
        if day not in self._days:
            # By insertion order, so that a wrong clock cannot delete all days.
            self._days = dict(list(self._days.items())[-_STORED_DAY_COUNT:])
        return self._days.setdefault(day, _DayCounts(day))

    def _label_rows(self, telemetry: Telemetry, first_row: int) -> tuple[Rows, Rows, Mask]:
        """Return the origin rows that have an outcome, its day, and whether it is an onset."""
        target, steps = telemetry.get_column(self._config.target_column), self._config.horizon_steps
        rows = first_row + list_origin_rows(target[first_row:], steps)
        thresholds = compute_onset_thresholds(target, rows, compute_default_margin(target))
        days = (telemetry.timestamps[rows + steps] // SECONDS_PER_DAY).clip(0).astype(np.intp)
        return rows, days, target[rows + steps] > thresholds


def _compute_regression_percent(days: list[_DayCounts]) -> int | None:
    baseline = sum(counts.squared_regression_error for counts in days)
    if not baseline or sum(counts.covered_days for counts in days) < _MINIMUM_GAIN_DAYS:
        return None
    ratio = math.sqrt(sum(counts.squared_error for counts in days) / baseline)
    return round(min(100 * ratio, MAXIMUM_ERROR_PERCENT))


def get_last_finished_day(telemetry: Telemetry) -> int:
    return max(math.floor(telemetry.end_time / SECONDS_PER_DAY) - 1, 0)

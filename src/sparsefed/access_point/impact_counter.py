"""Counts what a device's forecasts and widths have achieved by day, while a gateway asks for it."""

import contextlib
import logging
import math
from collections.abc import Collection, Iterable, Mapping
from dataclasses import dataclass
from datetime import datetime
from typing import Any, NamedTuple

import numpy as np

from sparsefed.access_point.width.decision import Width, WidthPolicy
from sparsefed.access_point.width.replay import find_congested_rows
from sparsefed.device.observer import Observer
from sparsefed.device.state.state_files import load_record, overwrite_record
from sparsefed.device.state.storage import StateStorage
from sparsefed.forecasting.architecture import ForecasterConfig
from sparsefed.forecasting.features import compute_target_scale
from sparsefed.protocol.impact import MAXIMUM_REPORTED_DAY_COUNT, ImpactCounts, encode_error_level
from sparsefed.protocol.messages import MAXIMUM_ERROR_PERCENT
from sparsefed.samples.row_log import SAVE_INTERVAL_SECONDS
from sparsefed.telemetry.measurements import Telemetry, apply_log_scale
from sparsefed.units import SECONDS_PER_DAY, SECONDS_PER_HOUR

_FILE_NAME = "impact"
_MINIMUM_DAY_SECONDS = SECONDS_PER_HOUR  # A count of fewer rows would reveal single ones.

_logger = logging.getLogger(__name__)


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


@dataclass(slots=True)
class _ImpactRecord:
    group: int = 0
    open_day: _OpenDay | None = None
    finished_days: tuple[ImpactCounts, ...] = ()
    """Until a gateway has them."""


class ImpactCounter:
    """The first outcome of a day finishes the last. A power loss costs under an hour of rows."""

    def __init__(
        self,
        config: ForecasterConfig,
        width_policy: WidthPolicy | None,
        storage: StateStorage | None,
        observer: Observer | None = None,
    ) -> None:
        self._config, self._width_policy = config, width_policy
        self._storage, self._observer = storage, observer or Observer()
        self._record, self._is_loaded, self._unsaved_seconds = _ImpactRecord(), False, 0.0
        self._pending_outputs: dict[float, RowOutputs] = {}
        with contextlib.suppress(OSError):  # The runner repeats the call and reports it.
            self.load_counts()

    @property
    def group(self) -> int:
        """0 while nothing is counted."""
        return self._record.group

    def load_counts(self) -> None:
        """Read the file once, or raise OSError. Nothing is counted or saved before that."""
        if self._storage and not self._is_loaded:
            record = load_record(self._storage, _FILE_NAME, _ImpactRecord, self._observer)
            self._record = record or self._record
        self._is_loaded = True

    def list_counts(self) -> tuple[ImpactCounts, ...]:
        return self._record.finished_days

    def receive_reply(self, group: int, sent_counts: Collection[ImpactCounts]) -> None:
        """Drop the days that a gateway has, and with another `group` also the unfinished one."""
        record = self._record
        days = tuple(day for day in record.finished_days if group and day not in sent_counts)
        if (group, days) != (record.group, record.finished_days):
            if group != record.group:
                record.open_day, self._pending_outputs = None, {}
            record.group, record.finished_days = group, days
            self._write_record()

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
        if self._unsaved_seconds >= SAVE_INTERVAL_SECONDS:
            self.save_counts()

    def save_counts(self) -> None:
        if self._unsaved_seconds:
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
        self._unsaved_seconds += interval * len(rows)

    def _open_day(self, day: int) -> _OpenDay:
        record, sums = self._record, self._record.open_day
        if sums is not None and sums.day == day:
            return sums
        if sums is not None and sums.seconds >= _MINIMUM_DAY_SECONDS:
            days = *record.finished_days, self._round_sums(sums)
            record.finished_days = days[-MAXIMUM_REPORTED_DAY_COUNT:]
        record.open_day = _OpenDay(day)
        return record.open_day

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

    def _write_record(self) -> None:
        self._unsaved_seconds = 0.0
        try:
            if self._storage and self._is_loaded:
                overwrite_record(self._storage, _FILE_NAME, self._record)
        except OSError as error:
            _logger.warning("cannot write the state file %r: %s", _FILE_NAME, error)

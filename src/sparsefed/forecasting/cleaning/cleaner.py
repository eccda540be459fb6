"""Applies the detectors to each column.

A fault that has ended becomes missing values. The newest rows define the unit, so a fault that
continues is left in them, and forecasts follow what the file says now.
"""

from collections.abc import Iterator
from dataclasses import dataclass, replace

import numpy as np

from sparsefed.forecasting.cleaning.level_shifts import find_level_shift
from sparsefed.forecasting.cleaning.runs import (
    find_constant_runs,
    find_counter_runs,
    get_minimum_run_length,
    list_runs,
)
from sparsefed.forecasting.cleaning.spikes import (
    CONFIRMATION_ROW_COUNT,
    find_extreme_days,
    find_spikes,
)
from sparsefed.forecasting.features import Floats, Rows
from sparsefed.protocol.faults import DeviceFault
from sparsefed.telemetry.measurements import Telemetry
from sparsefed.units import SECONDS_PER_DAY

_MAXIMUM_SHIFT_COUNT = 8
# The factor of a shorter span is too uncertain, and its rows are not needed.
_MINIMUM_CONVERTED_DAY_COUNT = 2
# With longer intervals, a "day" is this many rows.
_MINIMUM_ROWS_PER_DAY = 24

_Findings = Iterator[tuple[DeviceFault, Rows]]


@dataclass(frozen=True)
class ValueFault:
    """A fault of `column` in the rows from `start_time` to `end_time`, inclusive."""

    kind: DeviceFault
    column: str
    start_time: float
    end_time: float


@dataclass(frozen=True)
class CleanedTelemetry:
    telemetry: Telemetry
    """The input object itself if no value has changed."""
    faults: tuple[ValueFault, ...]


def clean_telemetry(telemetry: Telemetry) -> CleanedTelemetry:
    """Return `telemetry` without its faults, in the units of its newest rows.

    The result for a row depends on later rows, so it is valid for a forecast from the last row.
    """
    interval = telemetry.interval_seconds
    rows_per_day = max(round(SECONDS_PER_DAY / interval), _MINIMUM_ROWS_PER_DAY)
    values, faults = telemetry.values, []
    for index, name in enumerate(telemetry.columns):
        column = values[:, index].copy()
        findings = list(_clean_column(column, rows_per_day))
        for kind, rows in findings:
            start_time, end_time = (telemetry.start_time + interval * rows[[0, -1]]).tolist()
            faults.append(ValueFault(kind, name, start_time, end_time))
        if findings and not np.array_equal(column, values[:, index], equal_nan=True):
            values = values.copy() if values is telemetry.values else values
            values[:, index] = column
    cleaned = telemetry if values is telemetry.values else replace(telemetry, values=values)
    return CleanedTelemetry(cleaned, tuple(faults))


def _clean_column(column: Floats, rows_per_day: int) -> _Findings:
    """Correct `column` in place, and yield each fault with its rows."""
    for start, stop in list_runs(np.isnan(column), get_minimum_run_length(rows_per_day)):
        yield DeviceFault.GAP, np.arange(start, stop)
    yield from _remove_spikes(column)
    yield from _remove_constant_runs(column, rows_per_day)
    yield from _remove_counter_runs(column)
    yield from _correct_level_shifts(column, rows_per_day)
    rows, values = _select_nonzero(column)
    for start, stop in find_extreme_days(values, rows, len(column), rows_per_day):
        column[rows[start] : rows[stop - 1] + 1] = np.nan
        yield DeviceFault.UNIT_CHANGE, rows[start:stop]


def _remove_spikes(column: Floats) -> _Findings:
    rows, values = _select_nonzero(column)
    for start, stop in find_spikes(
        values, _count_zeros(column), includes_last_row=bool(column[-1:].any())
    ):
        # The firmware expects a forecast from the newest row, so a short spike gets a value.
        is_short = stop - start < CONFIRMATION_ROW_COUNT
        column[rows[start:stop]] = np.nan
        if is_short and rows[start] > 0:
            column[rows[start:stop]] = column[rows[start] - 1]
        yield DeviceFault.SPIKE, rows[start:stop]


def _remove_constant_runs(column: Floats, rows_per_day: int) -> _Findings:
    rows = np.flatnonzero(~np.isnan(column))
    values = column.take(rows)
    for start, stop in find_constant_runs(values, rows_per_day):
        if stop < len(rows):
            column[rows[start:stop]] = np.nan
        yield DeviceFault.STUCK if values[start] else DeviceFault.ZEROS, rows[start:stop]


def _remove_counter_runs(column: Floats) -> _Findings:
    rows, values = _select_nonzero(column)
    for start, stop in find_counter_runs(values):
        if stop < len(rows) or column[-1] == 0:
            column[rows[start:stop]] = np.nan
        yield DeviceFault.COUNTER, rows[start:stop]


def _correct_level_shifts(column: Floats, rows_per_day: int) -> _Findings:
    for _ in range(_MAXIMUM_SHIFT_COUNT):
        rows, values = _select_nonzero(column)
        shift = find_level_shift(values, rows, _count_zeros(column), rows_per_day)
        if shift is None:
            return
        start, stop = rows[shift.start], rows[shift.stop - 1] + 1
        is_long = stop - start >= _MINIMUM_CONVERTED_DAY_COUNT * rows_per_day
        # Zeros after a short rise do not show whether it continues.
        if shift.stop == len(rows) and (is_long or shift.factor < 1 or column[-1] != 0):
            _multiply_values(column[:start], shift.factor)
            yield DeviceFault.UNIT_CHANGE, rows[: shift.start]
        else:
            _multiply_values(column[start:stop], 1 / shift.factor if is_long else np.nan)
            yield DeviceFault.UNIT_CHANGE, rows[shift.start : shift.stop]
        # The values in the other unit can have hidden a spike.
        yield from _remove_spikes(column)


def _multiply_values(values: Floats, factor: float) -> None:
    with np.errstate(over="ignore"):
        values[:] = values * np.float64(factor)
    values[np.isinf(values)] = np.nan


def _count_zeros(column: Floats) -> int:
    return int(np.count_nonzero(column == 0))


def _select_nonzero(column: Floats) -> tuple[Rows, Floats]:
    """Return the rows and values that show a unit. Zero is the same in every unit."""
    rows = np.flatnonzero(np.abs(column) > 0)
    return rows, column.take(rows)

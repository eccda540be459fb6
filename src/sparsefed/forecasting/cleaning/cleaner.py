"""Limits what faulty or outlying rows can do to a device's fits, and names the faults.

The newest rows define the unit and the credible range, so forecasts follow what the file says now.
"""

from collections.abc import Iterator
from dataclasses import dataclass, replace

import numpy as np
from numpy.typing import NDArray

from sparsefed.forecasting.cleaning.load_changes import is_load_change
from sparsefed.forecasting.cleaning.outliers import CREDIBLE_FACTOR, bound_outliers
from sparsefed.forecasting.cleaning.runs import (
    MAXIMUM_LEVEL_RATIO,
    OVERFLOW_RATIO,
    Span,
    find_counter_runs,
    find_false_zeros,
    find_frozen_rows,
    find_frozen_values,
    find_rising_runs,
    get_minimum_run_length,
    list_runs,
    select_quantiles,
)
from sparsefed.forecasting.cleaning.unit_changes import find_unit_change
from sparsefed.forecasting.features import Floats, Rows
from sparsefed.protocol.faults import DeviceFault
from sparsefed.telemetry.measurements import Telemetry
from sparsefed.units import SECONDS_PER_DAY

_MAXIMUM_UNIT_CHANGE_COUNT = 8
_MAXIMUM_NEGATIVE_SHARE = 0.01
_INTEGER_LIMITS = np.exp2([31, 32, 63, 64], dtype=np.float32)
_DENSE_SHARE = 0.8
_UNCONFIRMED_ROW_COUNT = 2
# With longer intervals, a "day" is this many rows.
_MINIMUM_ROWS_PER_DAY = 24

_Findings = Iterator[tuple[DeviceFault | None, Rows]]
"""The kind is `None` for rescaled rows whose level a change of load explains too."""
_RunsByKind = dict[DeviceFault, list[Span]]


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
    values, faults, converted = telemetry.values, [], set()
    frozen_rows = find_frozen_rows(values, rows_per_day)
    for index, name in enumerate(telemetry.columns):
        column = values[:, index].copy()
        frozen_values = find_frozen_values(telemetry.values, index, rows_per_day)
        constant_runs = {
            DeviceFault.STUCK: sorted({*frozen_rows, *frozen_values}),
            DeviceFault.ZEROS: find_false_zeros(telemetry.values, index, rows_per_day),
        }
        features = [other for i, other in enumerate(telemetry.values.T) if i != index]
        for kind, rows in _clean_column(column, constant_runs, features, rows_per_day):
            if kind in (None, DeviceFault.UNIT_CHANGE):
                converted.add(name)
            if kind is not None:
                start_time, end_time = (telemetry.start_time + interval * rows[[0, -1]]).tolist()
                faults.append(ValueFault(kind, name, start_time, end_time))
        if column.tobytes() != values[:, index].tobytes():
            values = values.copy() if values is telemetry.values else values
            values[:, index] = column
    if values is telemetry.values:
        return CleanedTelemetry(telemetry, tuple(faults))
    ranges = tuple(
        (name, float(np.nanmin(column, initial=0)), float(np.nanmax(column, initial=0)))
        for name, column in zip(telemetry.columns, telemetry.values.T, strict=True)
        if name in converted
    )
    cleaned = replace(telemetry, values=values, recorded_ranges=ranges)
    return CleanedTelemetry(cleaned, tuple(faults))


def find_suspect_rows(telemetry: Telemetry) -> NDArray[np.bool_]:
    """Return the rows that `clean_telemetry` may change at once, and restore a few rows later."""
    values = np.nan_to_num(telemetry.values)
    peaks = np.maximum.accumulate(np.abs(values))
    is_suspect = np.isin(values, _INTEGER_LIMITS)
    # A column with twice that share is signed, and its negative values stay.
    negative_shares = (values < 0).cumsum(axis=0) / np.arange(1, len(values) + 1)[:, None]
    is_suspect |= (negative_shares > 0) & (negative_shares <= 2 * _MAXIMUM_NEGATIVE_SHARE)
    is_suspect[1:] |= peaks[1:] / CREDIBLE_FACTOR > peaks[:-1]
    return np.asarray(is_suspect.any(axis=1))


def _clean_column(
    column: Floats, constant_runs: _RunsByKind, features: list[Floats], rows_per_day: int
) -> _Findings:
    """Correct `column` in place, and yield each fault with its rows."""
    for start, stop in list_runs(np.isnan(column), get_minimum_run_length(rows_per_day)):
        yield DeviceFault.GAP, np.arange(start, stop)
    yield from _replace_overflows(column)
    yield from _remove_constant_runs(column, constant_runs)
    yield from _remove_counter_runs(column, features, rows_per_day)
    yield from _convert_units(column, features, rows_per_day)
    yield from _replace_short_overflows(column, rows_per_day)
    for rows in bound_outliers(column, rows_per_day):
        yield DeviceFault.SPIKE, rows


def _replace_overflows(column: Floats) -> _Findings:
    """Repeat the previous value for a counter's wrap: negative, at a limit, or beyond any crowd."""
    if np.count_nonzero(column < 0) > _MAXIMUM_NEGATIVE_SHARE * len(column):
        return
    is_overflow = (column < 0) | (column == _INTEGER_LIMITS[:, None]).any(axis=0)
    earlier, newest = column[:-_UNCONFIRMED_ROW_COUNT], column[-_UNCONFIRMED_ROW_COUNT:]
    if _is_dense(earlier):
        is_overflow[len(earlier) :] |= newest / OVERFLOW_RATIO > np.fmax.reduce(earlier)
    yield from _repeat_previous_values(column, list_runs(is_overflow))


def _replace_short_overflows(column: Floats, rows_per_day: int) -> _Findings:
    """Replace the short runs far above all other values, however often they recur."""
    values, minimum_length = column[column > 0], get_minimum_run_length(rows_per_day)
    if len(values) < minimum_length or values.max() / OVERFLOW_RATIO <= values.min():
        return
    [median] = select_quantiles(values, [0.5])
    peak = values[values / OVERFLOW_RATIO <= median].max()
    # A longer run at the end is a new level, and on an idle link any run is its first traffic.
    newest_length = _UNCONFIRMED_ROW_COUNT if _is_dense(column) else 0
    runs = [
        (start, stop)
        for start, stop in list_runs(column / OVERFLOW_RATIO > peak)
        if stop - start <= (minimum_length - 1 if stop < len(column) else newest_length)
    ]
    yield from _repeat_previous_values(column, runs)


def _repeat_previous_values(column: Floats, runs: list[Span]) -> _Findings:
    for start, stop in runs:
        column[start:stop] = column[start - 1] if start else np.nan
        yield DeviceFault.SPIKE, np.arange(start, stop)


def _remove_constant_runs(column: Floats, constant_runs: _RunsByKind) -> _Findings:
    for kind, runs in constant_runs.items():
        for start, stop in runs:
            yield kind, np.arange(start, stop)
            if stop < len(column):
                column[start:stop] = np.nan


def _remove_counter_runs(column: Floats, features: list[Floats], rows_per_day: int) -> _Findings:
    rows, values = _select_nonzero(column)
    if not (rises := [rows[start:stop] for start, stop in find_rising_runs(values)]):
        return
    # A counter and a span in another unit, or an outlier, hide each other. So those are found
    # first, without the rows that may be a counter.
    others = column.copy()
    others[np.concatenate(rises)] = np.nan
    for _, span in _convert_units(others, features, rows_per_day):
        rows = np.setdiff1d(rows, span[np.isnan(others[span])], assume_unique=True)
    was_observed = ~np.isnan(others)
    bound_outliers(others, rows_per_day)
    rows = rows[~(was_observed & np.isnan(others))[rows]]
    values = column.take(rows)
    for start, stop in find_counter_runs(values, rows, rows_per_day):
        if stop < len(rows) or column[-1] == 0:
            column[rows[start:stop]] = np.nan
        yield DeviceFault.COUNTER, rows[start:stop]


def _convert_units(column: Floats, features: list[Floats], rows_per_day: int) -> _Findings:
    """Convert the rows before a lasting change of unit, and remove those of a temporary one.

    A holiday has the rows of a unit that is 1,000 times larger, and needs the same treatment. So
    only a factor beyond any change of load is a fault.
    """
    is_dense = _is_dense(column)
    for _ in range(_MAXIMUM_UNIT_CHANGE_COUNT):
        rows, values = _select_nonzero(column)
        if (change := find_unit_change(values, rows, rows_per_day, is_dense)) is None:
            return
        (start, stop), factor = change
        if is_load_change(column, features, rows[start:stop], factor, rows_per_day):
            return
        is_fault = max(factor, 1 / factor) > MAXIMUM_LEVEL_RATIO
        if stop == len(rows):
            rows = rows[:start]
        else:
            rows, factor = rows[start:stop], np.nan if start else 1 / factor
        products = np.multiply(column[rows], factor, dtype=np.float64)
        column[rows] = np.where(np.abs(products) < np.finfo(np.float32).max, products, np.nan)
        yield DeviceFault.UNIT_CHANGE if is_fault else None, rows


def _is_dense(column: Floats) -> bool:
    magnitudes = np.abs(column)
    return bool(np.count_nonzero(magnitudes > 0) > _DENSE_SHARE * np.count_nonzero(magnitudes >= 0))


def _select_nonzero(column: Floats) -> tuple[Rows, Floats]:
    """Return the rows and values that show a unit. Zero is the same in every unit."""
    rows = np.flatnonzero(np.abs(column) > 0)
    return rows, column.take(rows)

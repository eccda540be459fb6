"""Runs of rows in which a column is constant or cumulative."""

import numpy as np
from numpy.typing import NDArray

from sparsefed.forecasting.features import Floats, Rows
from sparsefed.units import HOURS_PER_DAY

Span = tuple[int, int]
"""The indices from `start` up to, and without, `stop`."""

_MINIMUM_RUN_HOURS = 3
_MINIMUM_RUN_LENGTH = 12
_UNUSUAL_LENGTH_FACTOR = 4
_HOLIDAY_DAY_COUNT = 6
_MINIMUM_RISE_COUNT = 20
_COUNTER_PEAK_FACTOR = 2


def list_runs(mask: NDArray[np.bool_], minimum_length: int = 1) -> list[Span]:
    """Return the runs of at least `minimum_length` true elements."""
    padded = np.zeros(len(mask) + 2, np.bool_)
    padded[1:-1] = mask
    bounds = np.flatnonzero(padded[1:] != padded[:-1]).reshape(-1, 2)
    long_bounds = bounds[bounds[:, 1] - bounds[:, 0] >= minimum_length]
    return [(start, stop) for start, stop in long_bounds.tolist()]


def get_minimum_run_length(rows_per_day: int) -> int:
    """Return the length below which a constant or missing run is no fault."""
    return max(_MINIMUM_RUN_HOURS * rows_per_day // HOURS_PER_DAY, _MINIMUM_RUN_LENGTH)


def find_constant_runs(values: Floats, rows_per_day: int) -> list[Span]:
    """Return the runs of one value that are much longer than this column's usual ones."""
    is_repeat = values[1:] == values[:-1]
    if len(values) < 2 * rows_per_day or is_repeat.all():
        return []
    minimum_length = get_minimum_run_length(rows_per_day) // _UNUSUAL_LENGTH_FACTOR
    runs = [(start, stop + 1) for start, stop in list_runs(is_repeat, minimum_length)]
    zero_runs = [run for run in runs if values[run[0]] == 0]
    nonzero_runs = sorted(set(runs) - set(zero_runs))
    return [
        *_select_unusual_runs(zero_runs, len(values), rows_per_day),
        *_select_unusual_runs(nonzero_runs, len(values), rows_per_day),
    ]


def _select_unusual_runs(runs: list[Span], row_count: int, rows_per_day: int) -> list[Span]:
    """Omit idle nights, which recur every few days, and idle weekends, which recur weekly."""
    lengths = sorted((stop - start for start, stop in runs), reverse=True)
    usual_rank = max((row_count - sum(lengths[:1])) // (3 * rows_per_day), 1)
    usual_length = lengths[usual_rank] if usual_rank < len(lengths) else 0
    minimum_length = get_minimum_run_length(rows_per_day)
    if _UNUSUAL_LENGTH_FACTOR * usual_length > minimum_length:  # A holiday is idle too.
        minimum_length = max(
            _UNUSUAL_LENGTH_FACTOR * usual_length, _HOLIDAY_DAY_COUNT * rows_per_day
        )

    def recurs_weekly(start: int, stop: int) -> bool:
        week, length = 7 * rows_per_day, stop - start
        return any(
            abs(abs(other_start + other_stop - start - stop) / 2 - week) < length / 4
            and other_stop - other_start > length / 2
            for other_start, other_stop in runs
            if other_start != start
        )

    return [run for run in runs if run[1] - run[0] >= minimum_length and not recurs_weekly(*run)]


def find_counter_runs(values: Floats) -> list[Span]:
    """Return the long runs without a decrease that end above the column's other values."""
    changes = np.diff(values)
    runs = [
        (start, stop + 1)
        for start, stop in list_runs(changes >= 0, _MINIMUM_RISE_COUNT)
        if np.count_nonzero(changes[start:stop]) >= _MINIMUM_RISE_COUNT
    ]
    if not runs:
        return []
    others = np.delete(values, list_indices(runs))
    # In a smooth gauge, long declines match the long rises.
    if len(others) < _MINIMUM_RUN_LENGTH or len(list_runs(changes < 0, _MINIMUM_RISE_COUNT)) >= len(
        runs
    ):
        return []
    peak = _COUNTER_PEAK_FACTOR * select_quantile(np.abs(others), 0.98)
    return [(start, stop) for start, stop in runs if values[stop - 1] > peak]


def list_indices(spans: list[Span]) -> Rows:
    return np.concatenate([np.arange(start, stop) for start, stop in spans])


def select_quantile(values: NDArray[np.floating], share: float) -> float:
    """Return a quantile without interpolation, several times faster than `np.quantile`."""
    index = round(share * (len(values) - 1))
    return float(np.partition(values, index)[index])

"""Runs of rows in which a column is constant or cumulative."""

import numpy as np
from numpy.typing import NDArray

from sparsefed.forecasting.features import Floats
from sparsefed.units import HOURS_PER_DAY

Span = tuple[int, int]
"""The indices from `start` up to, and without, `stop`."""

_MINIMUM_RUN_HOURS = 3
_MINIMUM_RUN_LENGTH = 12
_CHANCE_REPEAT_COUNT = 2  # A count has few distinct values.
_MAXIMUM_REPEAT_SHARE = 0.002
_MAXIMUM_RUN_SHARE = 0.25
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


def find_constant_runs(column: Floats, rows_per_day: int) -> list[Span]:
    """Return the long runs of one value in a column that otherwise hardly repeats such a value."""
    is_repeat = column[1:] == column[:-1]
    runs = list_runs(is_repeat, get_minimum_run_length(rows_per_day))
    is_in_run = _mark_spans(runs, len(is_repeat))
    is_in_short_run = _mark_spans(list_runs(is_repeat, _CHANCE_REPEAT_COUNT + 1), len(is_repeat))

    def is_rare(start: int) -> bool:
        """Idle rows are no precedent for the repetition of another value."""
        is_comparable = (column[1:] != 0) | (column[start] == 0)
        others = (is_in_short_run | (column[1:] == 0))[is_comparable & ~is_in_run]
        minimum_count = max(2 * rows_per_day, (1 - _MAXIMUM_RUN_SHARE) * is_comparable.sum())
        return bool(len(others) >= minimum_count and others.mean() <= _MAXIMUM_REPEAT_SHARE)

    def is_periodic(start: int, stop: int) -> bool:
        """Return True for idle nights and weekends."""
        rows = (start + stop) // 2 + rows_per_day * np.array([-7, -1, 1, 7])
        rows = rows[(rows >= 0) & (rows < len(column)) & ((rows < start) | (rows > stop))]
        return bool((column[rows] == column[start]).any())

    return [
        (start, stop + 1) for start, stop in runs if is_rare(start) and not is_periodic(start, stop)
    ]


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
    others = values[~_mark_spans(runs, len(values))]
    # In a smooth gauge, long declines match the long rises.
    decline_count = len(list_runs(changes < 0, _MINIMUM_RISE_COUNT))
    if len(others) < _MINIMUM_RUN_LENGTH or decline_count >= len(runs):
        return []
    peak = _COUNTER_PEAK_FACTOR * float(select_quantiles(np.abs(others), [0.98])[0])
    return [(start, stop) for start, stop in runs if values[stop - 1] > peak]


def _mark_spans(spans: list[Span], length: int) -> NDArray[np.bool_]:
    mask = np.zeros(length, np.bool_)
    for start, stop in spans:
        mask[start:stop] = True
    return mask


def select_quantiles(values: Floats, shares: list[float]) -> Floats:
    """Return quantiles without interpolation, several times faster than `np.quantile`."""
    return np.sort(values)[[round(share * (len(values) - 1)) for share in shares]]

"""Values that a wide, empty range separates from all other values of their column.

Real traffic has heavy tails but no such range, so a threshold in standard deviations would remove
real surges.
"""

import numpy as np

from sparsefed.forecasting.cleaning.runs import Span, list_runs
from sparsefed.forecasting.features import Floats, Rows

CONFIRMATION_ROW_COUNT = 3
"""This many newest rows at an extreme level are the new level, and not a spike."""

_SPIKE_FACTOR = 100.0
_DAILY_PEAK_FACTOR = 30.0
_MAXIMUM_SPIKE_LENGTH = 24
_RECURRENT_BURST_COUNT = 3
_OVERFLOW_MAGNITUDE = 2.0**31
_MAXIMUM_NEGATIVE_SHARE = 0.01
# Errors are measured on log1p, so smaller values are an idle link and not a scale.
_MINIMUM_PEAK = 1.0


def find_spikes(values: Floats, zero_count: int, includes_last_row: bool) -> list[Span]:
    """Return the short runs of the nonzero `values` that are huge, or negative by exception."""
    magnitudes, is_negative = np.abs(values), values < 0
    if len(values) >= 2 * CONFIRMATION_ROW_COUNT:
        is_spike = magnitudes > _find_usual_peak(magnitudes, _SPIKE_FACTOR)
    else:  # An idle column has no scale, so only the size of an integer overflow is a spike.
        is_spike = (magnitudes >= _OVERFLOW_MAGNITUDE) & (zero_count > _MAXIMUM_SPIKE_LENGTH)
    if len(list_runs(is_spike, CONFIRMATION_ROW_COUNT)) >= _RECURRENT_BURST_COUNT:
        # A scheduled transfer on an otherwise idle link also leaves an empty range.
        is_spike = magnitudes > _find_usual_peak(magnitudes, _SPIKE_FACTOR**2)
    if np.count_nonzero(is_negative) <= _MAXIMUM_NEGATIVE_SHARE * len(values):
        is_spike |= is_negative
    last_limit = CONFIRMATION_ROW_COUNT if includes_last_row else _MAXIMUM_SPIKE_LENGTH
    return [
        (start, stop)
        for start, stop in list_runs(is_spike)
        if stop - start < (last_limit if stop == len(values) else _MAXIMUM_SPIKE_LENGTH)
    ]


def find_extreme_days(values: Floats, rows: Rows, row_count: int, rows_per_day: int) -> list[Span]:
    """Return the spans of the nonzero `values`, at `rows`, on days with an extreme peak.

    A bursty column covers so many orders of magnitude that another unit shows only in its peaks.
    It counts as the current unit until a day has passed without such a peak.
    """
    if len(values) == 0:
        return []
    magnitudes = np.abs(values)
    peak = _find_usual_peak(
        compute_daily_maxima(magnitudes, rows, rows_per_day), _DAILY_PEAK_FACTOR
    )
    indices = np.flatnonzero(magnitudes > peak)
    if len(indices) < CONFIRMATION_ROW_COUNT or rows[indices[-1]] >= row_count - rows_per_day:
        return []
    groups = np.split(indices, np.flatnonzero(np.diff(rows[indices]) > rows_per_day // 2) + 1)
    return [(int(group[0]), int(group[-1]) + 1) for group in groups]


def compute_daily_maxima(values: Floats, rows: Rows, rows_per_day: int) -> Floats:
    """Return the maximum of each day that has one of the sorted `rows`."""
    starts = np.searchsorted(rows, np.arange(rows[0], rows[-1] + 1, rows_per_day))
    maxima: Floats = np.maximum.reduceat(values, sorted(set(starts.tolist())))
    return maxima


def _find_usual_peak(magnitudes: Floats, factor: float) -> float:
    """Return the lowest value in the upper half that the next exceeds by `factor`, or infinity."""
    upper_half = np.maximum(np.sort(magnitudes)[len(magnitudes) // 2 :], _MINIMUM_PEAK)
    indices = np.flatnonzero(upper_half[1:] / factor > upper_half[:-1])
    return float(upper_half[indices[0]]) if len(indices) else np.inf

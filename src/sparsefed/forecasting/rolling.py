"""Causal statistics over the last axis: the result for a row uses no later row."""

import math

import numpy as np
from numpy.lib.stride_tricks import sliding_window_view

from sparsefed.forecasting.features import Floats

_SORT_CHUNK_ROW_COUNT = 256  # Bounds the memory of the sorted windows.


def compute_changes(values: Floats, lag: int) -> Floats:
    """Return each row minus the row `lag` earlier. Rows before the first repeat the first."""
    changes = values - values[..., :1]
    np.subtract(values[..., lag:], values[..., :-lag], out=changes[..., lag:])
    return changes


def compute_rolling_means(values: Floats, row_count: int) -> Floats:
    """Return the mean of the last `row_count` rows, or of as many as exist."""
    sums = np.cumsum(values, axis=-1, dtype=np.float64)
    means = np.empty_like(values)
    first_sums = sums[..., :row_count]
    means[..., :row_count] = first_sums / np.arange(1, first_sums.shape[-1] + 1)
    means[..., row_count:] = (sums[..., row_count:] - sums[..., :-row_count]) * (1 / row_count)
    return means


def compute_rolling_minima(values: Floats, row_count: int) -> Floats:
    """Return the minimum of the last `row_count` rows. Each pass doubles the rows covered."""
    minima, covered_count = values.copy(), 1
    while covered_count < row_count:
        lag = min(covered_count, row_count - covered_count)
        minima[..., lag:] = np.minimum(minima[..., lag:], minima[..., :-lag])
        covered_count += lag
    return minima


def compute_order_statistics(values: Floats, row_count: int) -> Floats:
    """Return the minimum, median and maximum of the last `row_count` rows of one series."""
    padded = np.concatenate([np.full(row_count - 1, values[0]), values])
    windows = sliding_window_view(padded, row_count)
    statistics = np.empty((3, len(values)), np.float32)
    for start in range(0, len(values), _SORT_CHUNK_ROW_COUNT):
        chunk = slice(start, start + _SORT_CHUNK_ROW_COUNT)
        statistics[:, chunk] = np.sort(windows[chunk])[:, [0, row_count // 2, -1]].T
    return statistics


def compute_periodic_means(values: Floats, period: float, period_count: int, lead: int) -> Floats:
    """Return the mean at the phase `lead` rows ahead, over the newest `period_count` periods.

    Rows before the first count as zero.
    """
    totals, row_count = np.zeros_like(values), values.shape[-1]
    first_multiple = max(math.ceil(lead / period), 1)
    for multiple in range(first_multiple, first_multiple + period_count):
        lag = round(multiple * period) - lead
        if lag < row_count:
            totals[..., lag:] += values[..., : row_count - lag]
    totals /= period_count
    return totals


def compute_phase_sums(values: Floats, period: int, lead: int) -> Floats:
    """Return the sum over all rows so far that have the phase of the row `lead` ahead."""
    lag, row_count = -lead % period, values.shape[-1]
    padded = np.zeros((*values.shape[:-1], -(-(lag + row_count) // period), period), np.float32)
    sums = padded.reshape(*values.shape[:-1], -1)
    sums[..., lag : lag + row_count] = values
    np.cumsum(padded, axis=-2, out=padded)
    return sums[..., :row_count]

"""Causal statistics over the last axis: the result for a row uses no later row.

A function with `newest_count` returns only the results for that many rows, and reads only what
those need.
"""

import math
from collections.abc import Iterator

import numpy as np
from numpy.typing import NDArray

from sparsefed.forecasting.features import Floats

Doubles = NDArray[np.float64]

_SORT_CHUNK_ROW_COUNT = 256  # Bounds the memory of the sorted windows.
_DELAYED_CELL_COUNT = 30_000  # The same for `generate_delayed_rows`.


def accumulate_from(function: np.ufunc, values: NDArray[np.floating], start: int) -> Doubles:
    """Return `function.accumulate(values)[start:]`. Earlier rows take a faster reduction."""
    results = values[start:].astype(np.float64)
    results[:1] = function.reduce(values[: start + 1], dtype=np.float64)
    return np.asarray(function.accumulate(results, out=results))


def compute_changes(values: Floats, lag: int) -> Floats:
    """Return each row minus the row `lag` earlier. Rows before the first repeat the first."""
    changes = values - values[..., :1]
    np.subtract(values[..., lag:], values[..., :-lag], out=changes[..., lag:])
    return changes


def compute_rolling_means(values: Floats, row_count: int, newest_count: int = 0) -> Floats:
    """Return the mean of the last `row_count` rows, or of as many as exist."""
    if newest_count:
        values = values[..., -newest_count - row_count :]
    sums, means = np.add.accumulate(values, -1, np.float64), np.empty_like(values)
    first_sums = sums[..., :row_count]
    if not 0 < newest_count <= values.shape[-1] - row_count:
        means[..., :row_count] = first_sums / np.arange(1.0, first_sums.shape[-1] + 1)
    means[..., row_count:] = (sums[..., row_count:] - sums[..., :-row_count]) * (1 / row_count)
    return means[..., -newest_count:]


def compute_rolling_minima(values: Floats, row_count: int) -> Floats:
    """Return the minimum of the last `row_count` rows. Each pass doubles the rows covered."""
    minima, covered_count = values.copy(), 1
    while covered_count < row_count:
        lag = min(covered_count, row_count - covered_count)
        minima[..., lag:] = np.minimum(minima[..., lag:], minima[..., :-lag])
        covered_count += lag
    return minima


def compute_order_statistics(values: Floats, row_count: int, first_row: int = 0) -> Floats:
    """Return the minimum, median and maximum of the last `row_count` rows, on a new first axis.

    They are 0 before `first_row`.
    """
    padded = np.concatenate([values[..., :1].repeat(row_count - 1, -1), values], -1)
    windows, statistics = _view_windows(padded, row_count), np.zeros((3, *values.shape), np.float32)
    for start in range(first_row, values.shape[-1], _SORT_CHUNK_ROW_COUNT):
        chunk = slice(start, start + _SORT_CHUNK_ROW_COUNT)
        ordered = windows[..., chunk, :].copy()
        ordered.sort()
        for index, rank in enumerate((0, row_count // 2, -1)):
            statistics[index, ..., chunk] = ordered[..., rank]
    return statistics


def _view_windows(values: Floats, length: int) -> Floats:
    """Return `sliding_window_view(values, length, -1)`, without its overhead."""
    values = np.ascontiguousarray(values)
    shape = *values.shape[:-1], values.shape[-1] + 1 - length, length
    return np.ndarray(
        shape, values.dtype, values, 0, (*values.strides[:-1], *[values.itemsize] * 2)
    )


def compute_periodic_means(
    values: Floats, period: float, period_count: int, lead: int, newest_count: int = 0
) -> Floats:
    """Return the mean at the phase `lead` rows ahead, over the newest `period_count` periods.

    Rows before the first count as zero.
    """
    means = np.empty_like(values[..., -newest_count:])
    first_multiple = max(math.ceil(lead / period), 1)
    lags = [round(x * period) - lead for x in range(first_multiple, first_multiple + period_count)]
    for part, past in generate_delayed_rows(values, lags, means.shape[-1], fill_value=0):
        np.add.reduce(past, -2, out=means[..., part])
    means /= period_count
    return means


def generate_delayed_rows(
    values: Floats, lags: list[int], newest_count: int, fill_value: float = np.nan
) -> Iterator[tuple[slice, Floats]]:
    """Yield parts of the newest rows, each with its values `[..., lag, row]` at `lags`."""
    *shape, row_count = values.shape
    lags = [lag for lag in lags if lag < row_count]
    longest_lag = max(lags, default=0)
    if (missing_count := newest_count + longest_lag - row_count) > 0:
        padding = np.full((*shape, missing_count), fill_value, np.float32)
        values = np.concatenate([padding, values], -1)
    windows = _view_windows(values[..., -newest_count - longest_lag :], newest_count)
    indices = longest_lag - np.array(lags, np.intp)
    part_length = _DELAYED_CELL_COUNT // (len(lags) * math.prod(shape) + 1) + 1
    for start in range(0, newest_count, part_length):
        part = slice(start, start + part_length)
        yield part, windows[..., indices, part]


def compute_phase_sums(values: Floats, period: int, lead: int) -> Floats:
    """Return the sum over all rows so far that have the phase of the row `lead` ahead."""
    lag, row_count = -lead % period, values.shape[-1]
    padded = np.zeros((*values.shape[:-1], -(-(lag + row_count) // period), period), np.float32)
    sums = padded.reshape(*values.shape[:-1], -1)
    sums[..., lag : lag + row_count] = values
    np.add.accumulate(padded, -2, out=padded)
    return sums[..., :row_count]

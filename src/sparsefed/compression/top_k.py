"""Exact selection of the largest magnitudes, without a temporary of the vector's size."""

import math
from typing import Any

import numpy as np
from numpy.typing import NDArray

_CHUNK_SIZE = 1 << 15  # Its temporaries add to the peak of the smallest tier's memory.
_SAMPLE_SIZE = 1 << 14


def select_top_k(values: NDArray[Any], count: int) -> NDArray[np.int64]:
    """Return the ascending indices of the `count` nonzero values of largest magnitude.

    Lower indices win ties. There are fewer indices if fewer values are nonzero. An integer
    array must not hold the minimum of its type, which has no absolute value.
    """
    if count <= 0:
        return np.empty(0, np.int64)
    threshold = _estimate_threshold(values, count)
    indices = _select_above(values, count, threshold)
    if len(indices) < count and threshold > 0:
        return _select_above(values, count, 0)
    return indices


def _estimate_threshold(values: NDArray[Any], count: int) -> float:
    """Return a magnitude that slightly more than `count` values are likely to exceed."""
    # An odd stride does not alias with the power-of-two dimensions of tensors.
    stride = len(values) // _SAMPLE_SIZE | 1
    sample = np.abs(values[::stride])
    expected_count = count / stride
    rank = len(sample) - math.ceil(expected_count + 4 * math.sqrt(expected_count) + 4)
    if rank <= 0:
        return 0
    threshold: float = np.partition(sample, rank)[rank].item()
    # Small integers have many ties. Without those, too few values often exceed the threshold.
    return max(threshold - 1, 0) if values.dtype.kind in "iu" else threshold


def _select_above(values: NDArray[Any], count: int, threshold: float) -> NDArray[np.int64]:
    candidates = [np.empty(0, np.int64)]
    candidate_count = 0
    for start in range(0, len(values), _CHUNK_SIZE):
        indices = np.flatnonzero(np.abs(values[start : start + _CHUNK_SIZE]) > threshold)
        candidates.append(indices + start)
        candidate_count += len(indices)
        if candidate_count > 2 * count:
            kept = _keep_largest(values, np.concatenate(candidates), count)
            candidates, candidate_count = [kept], count
            threshold = np.abs(values[kept]).min()
    return _keep_largest(values, np.concatenate(candidates), count)


def _keep_largest(
    values: NDArray[Any], indices: NDArray[np.int64], count: int
) -> NDArray[np.int64]:
    if len(indices) <= count:
        return indices
    magnitudes = np.abs(values[indices])
    smallest = np.partition(magnitudes, -count)[-count]
    keep = magnitudes > smallest
    keep[np.flatnonzero(magnitudes == smallest)[: count - np.count_nonzero(keep)]] = True
    return np.compress(keep, indices)

"""Inputs of the quantile branch that say what followed a device's earlier rows like the origin.

Whether a high load lasts, and how exactly, differs between devices. A *precedent* is an earlier
origin row with a known outcome, in the same range of loads, that had or had not just risen.
"""

import numpy as np
from numpy.typing import NDArray

from sparsefed.forecasting.features import Floats, Rows

PRECEDENT_ROW_COUNT = 4032
_LOAD_BOUNDS = np.array([0, 0.03, 0.15, 0.5, 1.3, 2.6, 4.2, 7, 14], np.float32)  # In own scales.
_RISE_FACTOR = 1.5
_RATIO_BOUNDS = np.array([[0.4], [0.8], [0.98], [1.02], [1.25], [2.5]], np.float32)
_BUSY_LOAD = 4.2  # In own scales.
_PRIOR_COUNT = 3


def describe_precedents(
    loads: Floats,
    changes: NDArray[np.float64],
    spreads: NDArray[np.float64],
    rows: Rows,
    horizon_steps: int,
) -> tuple[NDArray[np.float64], NDArray[np.float64]]:
    """Return the inputs `[scale, input, row]`, and those `[input, row]` that need no scale.

    `loads` are in own scales. `changes[scale, row]` are on each log scale, at their outcomes' rows.
    """
    first_row = max(int(rows.min()) - PRECEDENT_ROW_COUNT - 1, 0)
    loads, changes, rows = loads[first_row:], changes[:, first_row:], rows - first_row
    keys = 2 * _LOAD_BOUNDS.searchsorted(loads).astype(np.int8)
    keys[1:] += loads[1:] / _RISE_FACTOR > loads[:-1]
    is_needed = np.bincount(keys[rows], minlength=2 * len(_LOAD_BOUNDS) + 2) > 0
    origins = np.flatnonzero(is_needed[keys[:-horizon_steps]])
    origins = origins[keys[origins].argsort(kind="stable")]
    # In this order, the precedents of each row are one range.
    positions, offsets = (
        keys[origins] * np.intp(len(keys)) + origins,
        keys[rows] * np.intp(len(keys)),
    )
    starts = positions.searchsorted(offsets + np.maximum(rows - PRECEDENT_ROW_COUNT, 0))
    stops = positions.searchsorted(offsets + np.maximum(rows + 1 - horizon_steps, 0))
    counts, outcomes = stops - starts, loads[origins + horizon_steps]

    def sum_precedents(values: NDArray[np.floating | np.bool_], dtype: type) -> NDArray[np.float64]:
        sums: NDArray[np.number] = np.zeros((len(values), len(origins) + 1), dtype)
        np.add.accumulate(values, 1, dtype, sums[:, 1:])
        return np.asarray(sums[:, stops] - sums[:, starts], np.float64)

    changes = changes[:, origins + horizon_steps]
    means = sum_precedents(changes, np.float64) / (counts + _PRIOR_COUNT) / spreads
    squares = sum_precedents(np.square(changes), np.float64).clip(min=0) / np.square(spreads)
    ratios = (squares + _PRIOR_COUNT) / (counts + _PRIOR_COUNT)
    is_above = np.vstack([outcomes / _RATIO_BOUNDS > loads[origins], outcomes > _BUSY_LOAD])
    above_counts = sum_precedents(is_above, np.int32)
    logits = np.log((above_counts + 1) / (counts - above_counts + 1))
    scale_inputs = np.stack([np.arcsinh(2 * means), np.log(ratios + 0.01) / 2], axis=1)
    return scale_inputs, np.vstack([logits / 2, np.log1p(counts) / 2 - 2])

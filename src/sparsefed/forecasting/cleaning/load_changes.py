"""Evidence that a jump of a column's level is a change of its load, and not of its unit."""

import math

import numpy as np
from numpy.typing import NDArray

from sparsefed.forecasting.features import Floats, Rows
from sparsefed.telemetry.time_grid import compute_median

_MAXIMUM_COUNT = 1_000  # Larger integers can be a rate that has changed its unit too.
_COUNT_RATIO_EXPONENT = 0.25  # The load's ratio to this power is the count's minimum ratio.
_MAXIMUM_JOB_RATIO = 2.0

_Mask = NDArray[np.bool_]


def is_load_change(
    column: Floats, features: list[Floats], span_rows: Rows, factor: float, rows_per_day: int
) -> bool:
    """Return whether a job, or a count in `features`, refutes a unit of `factor` in `span_rows`."""
    is_lower = np.full(len(column), factor > 1)
    is_lower[span_rows[0] : span_rows[-1] + 1] = factor < 1
    ratio = max(factor, 1 / factor)
    return _has_unchanged_job(np.abs(column), is_lower, ratio, rows_per_day) or any(
        _has_changed_count(feature, is_lower, ratio, 7 * rows_per_day) for feature in features
    )


def _has_unchanged_job(loads: Floats, is_lower: _Mask, ratio: float, lag: int) -> bool:
    """Return whether a daily job of the lower rows has the same size among the higher ones."""
    level = compute_median(loads[is_lower & (loads > 0)])
    is_high = loads / math.sqrt(ratio) > level
    rows = np.flatnonzero(is_lower & is_high)
    for step in (lag, -lag):
        run_rows = rows + step * np.arange(-2, 2)[:, None]  # The last is across the jump.
        run_rows = run_rows[:, ((run_rows >= 0) & (run_rows < len(loads))).all(axis=0)]
        is_job = is_lower[run_rows[1]] & ~is_lower[run_rows[3]]
        is_job &= ~is_high[run_rows[2] - step // 2]  # Another faulty span has no pause.
        runs = loads[run_rows[:, is_job]]
        if (runs.max(axis=0) / _MAXIMUM_JOB_RATIO < runs.min(axis=0)).any():
            return True
    return False


def _has_changed_count(column: Floats, is_lower: _Mask, ratio: float, lag: int) -> bool:
    """Return whether `column` is a count, such as of clients, that explains the load's `ratio`.

    Only rows that are `lag` apart are compared, so that a weekend is no evidence.
    """
    if (column % 1 > 0).any() or (column < 0).any() or (column > _MAXIMUM_COUNT).any():
        return False
    rows = np.flatnonzero(is_lower[:-lag] != is_lower[lag:])
    pairs = column[np.where(is_lower[rows], [rows, rows + lag], [rows + lag, rows])]
    lower_sum, higher_sum = pairs[:, ~np.isnan(pairs).any(axis=0)].sum(axis=1)
    # A few clients in all of those rows can be chance.
    return bool(higher_sum > ratio**_COUNT_RATIO_EXPONENT * lower_sum + len(rows) / 2)

"""The rows at which a device fits its statistics again. They depend only on the rows before them.

Scheduled refits are at multiples of a period, counted from the Unix epoch, so a restart or a moving
history does not shift them. A row that the statistics do not describe causes another.
"""

import numpy as np

from sparsefed.forecasting.features import Floats, Rows, compute_target_scale, fill_forward
from sparsefed.forecasting.rolling import accumulate_from, compute_changes
from sparsefed.telemetry.measurements import Telemetry, apply_log_scale

MAXIMUM_PERIOD = 256
_PERIODS_PER_HISTORY = 8
_SUM_GROWTH_FACTOR = 1.25
_PEAK_GROWTH_FACTOR = 2.0


def get_epoch_index(telemetry: Telemetry) -> int:
    """Return the number of intervals from the Unix epoch to the first row."""
    return int(np.floor(telemetry.start_time / telemetry.interval_seconds + 0.499))


def compute_period(row_counts: Rows | int) -> Rows:
    """Return the largest power of two that is a small share of each of `row_counts`."""
    limits = np.clip(row_counts // _PERIODS_PER_HISTORY, 1, MAXIMUM_PERIOD)
    return np.asarray(1 << np.log2(limits).astype(np.intp))


def list_scheduled_rows(telemetry: Telemetry, row_limit: int) -> Rows:
    """Return the scheduled refits of a device that keeps `row_limit` rows, from row 0 on."""
    window = _PERIODS_PER_HISTORY * int(compute_period(row_limit * 3 // 4))
    counts = np.cumsum(np.isfinite(telemetry.values[:, 0]))
    counts[window:] -= counts[:-window].copy()
    # A few missing rows must not halve the period.
    periods = np.minimum(compute_period(counts * 5 // 4), window // _PERIODS_PER_HISTORY)
    indices = np.arange(len(counts)) + get_epoch_index(telemetry) % MAXIMUM_PERIOD
    return np.flatnonzero(indices % periods == 0)


def list_outdating_rows(
    values: Floats, first_row: int, horizon_steps: int, growth_factor: float = _SUM_GROWTH_FACTOR
) -> list[int]:
    """Return `first_row`, and each later row that outdates a fit at the previous one.

    That is a far higher peak of the target, or a growth by `growth_factor` of the sum of a column's
    squared deviations or changes.
    """
    rows, levels = [first_row], []
    if first_row + 1 == len(values):
        return rows
    for column in np.ascontiguousarray(values.T):
        scale = compute_target_scale(column[: first_row + 1])
        logs = fill_forward(apply_log_scale(column, scale))
        deviations = logs - logs[: first_row + 1].mean(dtype=np.float64)
        for terms in (deviations, compute_changes(logs, horizon_steps)):
            squares = np.square(terms, dtype=np.float64)
            levels.append((accumulate_from(np.add, squares, first_row), growth_factor))
    magnitudes = np.fmax(np.abs(values[:, 0]), 0, dtype=np.float64)
    levels.append((accumulate_from(np.maximum, magnitudes, first_row), _PEAK_GROWTH_FACTOR))
    while True:
        index = rows[-1] - first_row
        row = first_row + min(x.searchsorted(factor * x[index], "right") for x, factor in levels)
        if row == len(values):
            return rows
        rows.append(int(row))

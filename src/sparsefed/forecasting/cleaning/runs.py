"""Runs of rows in which telemetry is zero, frozen or cumulative.

A closure, a saturated link and a ramp have the same shapes, so each rule needs further evidence.
"""

import math

import numpy as np
from numpy.typing import NDArray

from sparsefed.forecasting.features import Floats, Rows
from sparsefed.telemetry.time_grid import compute_median
from sparsefed.units import HOURS_PER_DAY

Span = tuple[int, int]
"""The indices from `start` up to, and without, `stop`."""

OVERFLOW_RATIO = 3e6
"""No link rises by more above its peak: this is from 1 kbit/s to 3 Gbit/s."""
MAXIMUM_LEVEL_RATIO = 1e5
"""No load keeps a level for days that is further from its other days. A holiday can reach 1,000."""

_MINIMUM_RUN_HOURS = 3
_MINIMUM_RUN_LENGTH = 12
_MINIMUM_REFERENCE_DAY_COUNT = 2
_MAXIMUM_ZERO_SHARE = 0.002
_MINIMUM_ACTIVE_SHARE = 0.2
_MAXIMUM_REPEAT_SHARE = 0.1
_MAXIMUM_GAUGE_REPEAT_SHARE = 0.05
_EXTREME_SHARE = 0.02
_ROUND_DIGIT_COUNT = 2
_MINIMUM_RISE_COUNT = 20
_MINIMUM_INCREASE_VOLATILITY = 0.05
_COUNTER_PEAK_FACTOR = 10
_OVERNIGHT_DAY_SHARE = 0.75


def list_runs(mask: NDArray[np.bool_], minimum_length: int = 1) -> list[Span]:
    """Return the runs of at least `minimum_length` true elements."""
    if np.count_nonzero(mask) < minimum_length:
        return []
    padded = np.zeros(len(mask) + 2, np.bool_)
    padded[1:-1] = mask
    bounds = np.flatnonzero(padded[1:] != padded[:-1]).reshape(-1, 2)
    long_bounds = bounds[bounds[:, 1] - bounds[:, 0] >= minimum_length]
    return [(start, stop) for start, stop in long_bounds.tolist()]


def get_minimum_run_length(rows_per_day: int) -> int:
    """Return the length below which a constant or missing run is no fault."""
    return max(_MINIMUM_RUN_HOURS * rows_per_day // HOURS_PER_DAY, _MINIMUM_RUN_LENGTH)


def includes_night(rows: Rows, rows_per_day: int) -> bool:
    """Return whether the sorted `rows` span more than the busy hours of one day."""
    return int(rows[-1] - rows[0]) >= _OVERNIGHT_DAY_SHARE * rows_per_day


def find_false_zeros(values: Floats, index: int, rows_per_day: int) -> list[Span]:
    """Return the only runs of zeros in column `index`, if all correlated columns show a load."""
    column, minimum_length = values[:, index], get_minimum_run_length(rows_per_day)
    runs = list_runs(column == 0, minimum_length)
    other_zero_count = np.count_nonzero(column == 0) - sum(stop - start for start, stop in runs)
    if (
        not runs
        or other_zero_count > _MAXIMUM_ZERO_SHARE * len(column)
        or np.count_nonzero(column > 0) < _MINIMUM_REFERENCE_DAY_COUNT * rows_per_day
    ):
        return []
    low, high = select_quantiles(column[column > 0], [0.1, 0.9])
    others = np.nan_to_num(np.delete(values, index, axis=1))
    idle_limits = np.quantile(others[(column > 0) & (column <= low)], 0.95, axis=0, method="higher")
    is_active = others > idle_limits
    is_active = is_active[:, is_active[column >= high].mean(axis=0) > 0.5]
    return [
        (start, stop)
        for start, stop in runs
        if min(is_active[start:stop].sum(axis=0), default=0)
        >= max(minimum_length, _MINIMUM_ACTIVE_SHARE * (stop - start))
    ]


def find_frozen_values(values: Floats, index: int, rows_per_day: int) -> list[Span]:
    """Return the long runs of one value in column `index`, whose values otherwise rarely repeat.

    A rate limit is round, recurs or is the column's peak. A run of such a value must also include
    a night, while another column keeps changing.
    """
    column = np.abs(values[:, index])
    is_repeat = (column[1:] == column[:-1]) & (column[1:] > 0)
    runs = list_runs(is_repeat, get_minimum_run_length(rows_per_day))
    if not runs:
        return []
    is_other = (column[1:] > 0) & ~_mark_spans(runs, len(is_repeat))
    if is_other.sum() < rows_per_day or is_repeat[is_other].mean() > _MAXIMUM_GAUGE_REPEAT_SHARE:
        return []
    idle_level, peak = select_quantiles(column[1:][is_other], [_EXTREME_SHARE, 1])
    run_values = [float(column[start]) for start, _ in runs]

    def is_frozen(start: int, stop: int) -> bool:
        value = float(column[start])
        is_round = math.isclose(value, float(f"{value:.{_ROUND_DIGIT_COUNT}g}"), rel_tol=1e-6)
        is_limit = is_round or value >= peak or run_values.count(value) > 1
        rise_shares = (values[start + 1 : stop] > values[start : stop - 1]).mean(axis=0)
        is_alone_overnight = rise_shares.max() > _MAXIMUM_REPEAT_SHARE and includes_night(
            np.arange(start, stop), rows_per_day
        )
        return bool(value > idle_level and (not is_limit or is_alone_overnight))

    return [(start, stop + 1) for start, stop in runs if is_frozen(start, stop + 1)]


def find_frozen_rows(values: Floats, rows_per_day: int) -> list[Span]:
    """Return the long runs of one whole row, with several values that otherwise hardly repeat.

    A shaper or a constant bit rate holds only rates, and a full or empty cell is at its extremes.
    So one of those values must be a usual count.
    """
    is_repeat = values[1:] == values[:-1]
    runs = list_runs(np.logical_and.reduce([*is_repeat.T]), get_minimum_run_length(rows_per_day))
    is_other = ~_mark_spans(runs, len(is_repeat))
    runs = [run for run in runs if np.count_nonzero(values[run[0]]) > 1]
    if not runs or is_other.sum() < _MINIMUM_REFERENCE_DAY_COUNT * rows_per_day:
        return []
    is_volatile = is_repeat[is_other].mean(axis=0) <= _MAXIMUM_REPEAT_SHARE
    others = values[1:][is_other]
    is_count = is_volatile & ~(others % 1 > 0).any(axis=0)

    def is_frozen(row: Floats) -> bool:
        if np.count_nonzero(row[is_volatile]) < 2:
            return False
        ranks = (others < row).mean(axis=0)[is_count]
        return bool((np.minimum(ranks, 1 - ranks) > _EXTREME_SHARE).any())

    return [(start, stop + 1) for start, stop in runs if is_frozen(values[start])]


def find_rising_runs(values: Floats) -> list[Span]:
    """Return the runs of `values` with many increases and no decrease."""
    is_rise = values[1:] > values[:-1]
    return [
        (start, stop + 1)
        for start, stop in list_runs(values[1:] >= values[:-1], _MINIMUM_RISE_COUNT)
        if np.count_nonzero(is_rise[start:stop]) >= _MINIMUM_RISE_COUNT
    ]


def find_counter_runs(values: Floats, rows: Rows, rows_per_day: int) -> list[Span]:
    """Return the runs of the nonzero `values`, at `rows`, that rise as no load does.

    Such a run ends beyond any link's range, or rises unevenly through a night without a decrease.
    """
    runs = find_rising_runs(values)
    others = values[~_mark_spans(runs, len(values))]
    if not runs or len(others) < _MINIMUM_RUN_LENGTH:
        return []
    peak = float(select_quantiles(np.abs(others), [0.98])[0])
    runs = [run for run in runs if float(values[run[1] - 1]) > _COUNTER_PEAK_FACTOR * peak]

    def is_counter(start: int, stop: int) -> bool:
        increases = np.diff(values[start:stop].astype(np.float64))
        volatility = compute_median(np.abs(np.diff(np.log(increases[increases > 0]))))
        return float(values[stop - 1]) > OVERFLOW_RATIO * peak or (
            includes_night(rows[start:stop], rows_per_day)
            and bool(volatility > _MINIMUM_INCREASE_VOLATILITY)
        )

    # Resets divide a counter into several runs, and one of them is enough evidence.
    return runs if any(is_counter(*run) for run in runs) else []


def _mark_spans(spans: list[Span], length: int) -> NDArray[np.bool_]:
    mask = np.zeros(length, np.bool_)
    for start, stop in spans:
        mask[start:stop] = True
    return mask


def select_quantiles(values: Floats, shares: list[float]) -> Floats:
    """Return quantiles without interpolation, several times faster than `np.quantile`."""
    return np.sort(values)[[round(share * (len(values) - 1)) for share in shares]]

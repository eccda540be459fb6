"""Fits a regular grid to sorted, distinct timestamps, in whole ms, with gaps and jitter."""

import numpy as np
from numpy.lib.stride_tricks import sliding_window_view
from numpy.typing import NDArray

from sparsefed.units import SECONDS_PER_DAY

MINIMUM_DAILY_SECONDS = 0.9 * SECONDS_PER_DAY
"""What recurs at most this often follows the calendar, and is no series of its own."""

_ROUND_SECONDS = (3600.0, 60.0, 10.0, 1.0, 0.1)
_INTERVAL_TOLERANCE = 0.02
_MINIMUM_REGULARITY_SAMPLE = 50
_CONFIRMING_GAP_COUNT = 12
_STEADY_WINDOW_RATIO = 1.3
_DISTINCT_PERIOD_RATIO = 20
_OTHER_GAP_RATIO, _CHANGED_INTERVAL_RATIO = 1.07, 1.15
_MAXIMUM_GROUP_SHARE = 0.7  # Of its period. A longer group is a series with a missing row.
_MAXIMUM_MEAN_DEVIATION = 0.21  # In intervals. Unrelated timestamps give 0.25.

_Times = NDArray[np.float64]


def estimate_interval(times: _Times) -> float:
    """Return the sampling interval of at least two `times`."""
    gaps = np.diff(times).round(3)
    if _is_sparse_grid(gaps):
        return float(gaps.min())
    # A low quantile, because a gap with missing rows spans several intervals.
    interval = float(np.quantile(gaps, 0.2, method="lower"))
    median = float(np.quantile(gaps, 0.5, method="lower"))
    if np.sum(gaps <= 1.5 * interval) == 1 < np.sum(gaps == median):
        interval = median  # One stray row among the first ones.
    for _ in range(3):
        single_gaps = gaps[np.abs(gaps - interval) <= interval / 2]
        interval = float(single_gaps.mean())
    if np.ptp(single_gaps) == 0:
        return float(single_gaps[0])
    standard_error = float(single_gaps.std() / np.sqrt(len(single_gaps)))
    tolerance = max(_INTERVAL_TOLERANCE * interval, 2 * standard_error)
    return _round_within(interval, tolerance, _ROUND_SECONDS) or interval


def is_confirmed(times: _Times, interval: float) -> bool:
    """Return whether enough gaps have `interval` to rule out a reboot or a step of the clock."""
    return bool(np.sum(np.abs(np.diff(times) - interval) <= interval / 2) >= _CONFIRMING_GAP_COUNT)


def find_other_interval(times: _Times, interval: float) -> tuple[int, float] | None:
    """Return where `times` first keep another interval than `interval`, and that interval."""
    gaps = np.diff(times)
    is_other = np.abs(np.log(gaps / interval)) > np.log(_OTHER_GAP_RATIO)
    if np.count_nonzero(is_other) < _CONFIRMING_GAP_COUNT:
        return None
    windows = sliding_window_view(gaps, _CONFIRMING_GAP_COUNT)
    # Missing rows seldom give so many similar gaps in succession.
    is_steady = windows.max(axis=1) <= _STEADY_WINDOW_RATIO * windows.min(axis=1)
    is_steady &= sliding_window_view(is_other, _CONFIRMING_GAP_COUNT).all(axis=1)
    is_steady &= (windows.min(axis=1) > interval) | (windows.max(axis=1) < interval)
    if not is_steady.any():
        return None
    # A loop around `sleep` slows down a little under load. `interval` can lie between two others.
    means = np.append(windows.mean(axis=1)[is_steady], interval)
    if means.max() <= _CHANGED_INTERVAL_RATIO * means.min():
        return None
    first = int(is_steady.argmax())
    return first, estimate_interval(times[first : first + _CONFIRMING_GAP_COUNT + 1])


def find_group_period(times: _Times, interval: float) -> float | None:
    """Return the period of `times` if they come in regular groups, as rows of several series do."""
    starts = times[np.diff(times, prepend=-np.inf) > 1.5 * interval]
    if len(starts) < 3 or len(times) < 1.25 * len(starts):
        return None
    periods = np.diff(starts)
    period = compute_median(periods)
    if len(times) / len(starts) * interval > _MAXIMUM_GROUP_SHARE * period:
        return None
    count = np.sum(np.abs(periods - period) <= max(interval / 2, 0.05 * period))
    # With a short period, a few missing rows of one series form such groups by chance.
    minimum_count = 2 if period >= _DISTINCT_PERIOD_RATIO * interval else _CONFIRMING_GAP_COUNT
    is_daily = period >= MINIMUM_DAILY_SECONDS  # A logger that runs during office hours.
    return period if count >= max(minimum_count, 0.6 * len(periods)) and not is_daily else None


def is_regular(times: _Times, interval: float) -> bool:
    """Return whether the gaps between `times` are near multiples of `interval`."""
    steps = np.diff(times) / interval
    deviation = np.abs(steps - steps.round().clip(min=1)).mean()
    return len(steps) < _MINIMUM_REGULARITY_SAMPLE or bool(deviation <= _MAXIMUM_MEAN_DEVIATION)


def compute_median(values: NDArray[np.floating]) -> float:
    """Like `np.median`, whose import of `numpy.ma` would exceed the smallest tier's memory."""
    return float(np.sort(values)[(len(values) - 1) // 2 : len(values) // 2 + 1].mean())


def round_to_rows(offsets: _Times, interval: float) -> NDArray[np.int64]:
    """Round halves up: rounding them to even would leave every other row empty."""
    return np.floor(offsets / interval + 0.5).astype(np.int64)


def assign_rows(times: _Times, interval: float, phase: float) -> tuple[float, NDArray[np.intp]]:
    """Return the grid's start time and the nearest grid row of each of `times`."""
    rows = round_to_rows(times - phase, interval)
    return round(float(phase + rows[0] * interval), 6), (rows - rows[0]).astype(np.intp)


def _is_sparse_grid(gaps: _Times) -> bool:
    """Return whether `gaps` are varied, exact multiples of the shortest one.

    If another gap dominates, the shortest one belongs to a stray row.
    """
    milliseconds, counts = np.unique((1000 * gaps).round().astype(np.int64), return_counts=True)
    is_divisor = not (milliseconds % milliseconds[0]).any()
    return is_divisor and bool(counts.max() <= min(len(gaps) / 2, 4 * counts[0]))


def estimate_phase(times: _Times, interval: float) -> float:
    """Return the grid's offset from multiples of `interval`: a round one, if jitter allows it."""
    angles = times % interval * (2 * np.pi / interval)
    center = np.arctan2(np.sin(angles).sum(), np.cos(angles).sum()) * interval / (2 * np.pi)
    offsets = (times - center + interval / 2) % interval - interval / 2
    phase = float(center + np.quantile(offsets, 0.5, method="lower"))
    return _round_within(phase, 3 * float(offsets.std()), (interval, *_ROUND_SECONDS))


def _round_within(value: float, tolerance: float, units: tuple[float, ...]) -> float:
    """Round `value` to the first of `units` that changes it by at most `tolerance`."""
    candidates = (round(round(value / unit) * unit, 6) for unit in units)
    return next((rounded for rounded in candidates if abs(rounded - value) <= tolerance), value)

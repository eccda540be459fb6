"""Fits a regular grid to sorted, distinct timestamps, in whole ms, with gaps and jitter."""

import numpy as np
from numpy.typing import NDArray

_ROUND_SECONDS = (3600.0, 60.0, 10.0, 1.0, 0.1)
_INTERVAL_TOLERANCE = 0.02
_MINIMUM_REGULARITY_SAMPLE = 50
_MAXIMUM_MEAN_DEVIATION = 0.21  # In intervals. Unrelated timestamps give 0.25.

_Times = NDArray[np.float64]


def estimate_interval(times: _Times) -> float:
    """Return the sampling interval of at least two `times`."""
    gaps = np.diff(times).round(3)
    if _is_sparse_grid(gaps):
        return float(gaps.min())
    # A low quantile, because a gap with missing rows spans several intervals.
    interval = float(np.quantile(gaps, 0.2, method="lower"))
    for _ in range(3):
        single_gaps = gaps[np.abs(gaps - interval) <= interval / 2]
        interval = float(single_gaps.mean())
    if np.ptp(single_gaps) == 0:
        return float(single_gaps[0])
    standard_error = float(single_gaps.std() / np.sqrt(len(single_gaps)))
    tolerance = max(_INTERVAL_TOLERANCE * interval, 2 * standard_error)
    return _round_within(interval, tolerance, _ROUND_SECONDS) or interval


def is_regular(times: _Times, interval: float) -> bool:
    """Return whether the gaps between `times` are near multiples of `interval`."""
    steps = np.diff(times) / interval
    deviation = np.abs(steps - steps.round().clip(min=1)).mean()
    return len(steps) < _MINIMUM_REGULARITY_SAMPLE or bool(deviation <= _MAXIMUM_MEAN_DEVIATION)


def assign_rows(times: _Times, interval: float, phase: float) -> tuple[float, NDArray[np.intp]]:
    """Return the grid's start time and the nearest grid row of each of `times`."""
    rows = np.floor((times - phase) / interval + 0.5)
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

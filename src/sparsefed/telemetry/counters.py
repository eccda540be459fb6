"""Cumulative counters, which wrap or reset."""

import re

import numpy as np
from numpy.typing import NDArray

_COUNTER_NAME = re.compile(
    r"bytes|octets|packets|total|counter|cumulative|(?:^|_)(?:rx|tx|in|out|sent|received)$"
)
_MINIMUM_CHANGE_COUNT = 24
_MINIMUM_RISING_SHARE = 0.9
_MAXIMUM_WRAP_FACTOR = 1.25
_NEIGHBOR_COUNT = 6  # On each side.

_Floats = NDArray[np.float64]


def resembles_counter(values: _Floats) -> bool:
    """Return whether nearly every change of `values` is an increase, or they often wrap."""
    changes = np.diff(values)
    if (change_count := np.count_nonzero(changes)) < _MINIMUM_CHANGE_COUNT:
        return False
    # A 32-bit counter that wraps every few rows is spread evenly over its range.
    spans_range = 0 <= values.min() < 0.1 * 2**32 and 0.9 * 2**32 < values.max() < 2**32
    fills_range = spans_range and 0.35 < np.mean(values < 2**31) < 0.65
    return bool(fills_range or np.sum(changes > 0) >= _MINIMUM_RISING_SHARE * change_count)


def counts_traffic(name: str, values: _Floats) -> bool:
    """Tell a counter from other rising `values`, such as a row number, an uptime or a trend.

    The increases of a traffic counter fluctuate, and it decreases only to restart near zero.
    """
    changes = np.diff(values)
    increases = changes[changes > 0]
    is_jump = np.abs(np.diff(increases)) > np.maximum(0.1 * increases[1:], 1)
    is_small_decrease = (changes < 0) & (values[1:] > values[:-1] / 2)
    is_fluctuating = 3 * is_jump.sum() > len(is_jump)
    return bool(_COUNTER_NAME.search(name) or (is_fluctuating and not is_small_decrease.any()))


def compute_increases(times: _Floats, counter: _Floats) -> _Floats:
    """Return the increase between each two consecutive samples, or NaN at a reset.

    A decrease is a wrap at 32 or 64 bits only if neighboring samples reach the rate that it
    implies. In doubt it is a reset: a missing value does less harm than an invented surge.
    """
    increases, seconds = np.diff(counter), np.diff(times)
    rows = np.flatnonzero(increases < 0)
    neighbors = rows[:, None] + np.arange(-_NEIGHBOR_COUNT, _NEIGHBOR_COUNT + 1)
    highest_rates = (increases / seconds).take(neighbors, mode="clip").max(axis=1)
    wrapped = increases[rows] + (2.0**64 if (counter >= 2**32).any() else 2.0**32)
    has_wrapped = (wrapped >= 0) & (wrapped <= _MAXIMUM_WRAP_FACTOR * highest_rates * seconds[rows])
    increases[rows] = np.where(has_wrapped, wrapped, np.nan)
    return increases

"""Cumulative counters, which wrap or reset, and their increase per interval."""

import numpy as np
from numpy.typing import NDArray

_COUNTER_WORDS = frozenset({"bytes", "octets", "packets", "total", "counter", "cumulative"})
_MINIMUM_CHANGE_COUNT = 24
_MINIMUM_RISING_SHARE = 0.9
_MAXIMUM_WRAP_FACTOR = 4


def has_counter_name(name: str) -> bool:
    return any(word in name for word in _COUNTER_WORDS)


def resembles_counter(values: NDArray[np.float64]) -> bool:
    """Return whether nearly every change of `values` is an increase, or they often wrap."""
    values = values[~np.isnan(values)]
    changes = np.diff(values)
    changes = changes[changes != 0]
    if len(changes) < _MINIMUM_CHANGE_COUNT:
        return False
    # A 32-bit counter that wraps every few rows is spread evenly over its range.
    lowest, median, highest = np.quantile(values, [0, 0.5, 1], method="lower") / 2**32
    fills_range = 0 <= lowest < 0.1 and 0.35 < median < 0.65 and 0.9 < highest < 1
    return bool(fills_range or np.mean(changes > 0) >= _MINIMUM_RISING_SHARE)


def compute_increases(counter: NDArray[np.float64]) -> NDArray[np.float64]:
    """Return each row's increase over the previous row, or NaN where it is unknown.

    A decrease is a wrap at 32 or 64 bits if the implied increase is in line with the neighboring
    ones. Otherwise it is a reset, which loses the traffic before it.
    """
    increases = np.diff(counter, prepend=np.nan)
    has_decreased = increases < 0
    modulus = 2.0**64 if (counter >= 2**32).any() else 2.0**32
    wrapped = increases + modulus
    increases[has_decreased] = np.nan
    neighbors = np.fmax(np.roll(increases, 1), np.roll(increases, -1))
    has_wrapped = has_decreased & (wrapped <= _MAXIMUM_WRAP_FACTOR * neighbors)
    return np.where(has_wrapped, wrapped, increases)

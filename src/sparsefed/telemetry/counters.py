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
_MAXIMUM_REVISION_FACTOR = 1.25
_MAXIMUM_START_FACTOR = 10
_MAXIMUM_ERROR_CODE_COUNT = 2
_LIMITS = (-(2.0**31), *(2.0**width - 1 for width in (31, 32, 63, 64)))
_NEIGHBOR_COUNT = 6  # On each side.

_Floats = NDArray[np.float64]
_Rows = NDArray[np.intp]


def resembles_counter(values: _Floats) -> bool:
    """Return whether nearly every change of `values` is an increase, or they often wrap."""
    changes = np.diff(values)
    if (change_count := np.count_nonzero(changes)) < _MINIMUM_CHANGE_COUNT:
        return False
    # A 32-bit counter that wraps every few rows is spread evenly over its range.
    values = values + 2**31 * _is_signed(values)
    spans_range = 0 <= values.min() < 0.1 * 2**32 and 0.9 * 2**32 < values.max() < 2**32
    fills_range = spans_range and 0.35 < np.mean(values < 2**31) < 0.65
    return bool(fills_range or np.sum(changes > 0) >= _MINIMUM_RISING_SHARE * change_count)


def counts_traffic(name: str, values: _Floats) -> bool:
    """Tell a counter from other rising `values`, such as a row number, an uptime or a trend.

    The increases of a traffic counter fluctuate, and it decreases only to restart near zero.
    """
    values = values + 2**31 * _is_signed(values)
    changes = np.diff(values)
    increases = changes[changes > 0]
    is_jump = np.abs(np.diff(increases)) > np.maximum(0.1 * increases[1:], 1)
    is_small_decrease = (changes < 0) & (values[1:] > values[:-1] / 2)
    is_fluctuating = 3 * is_jump.sum() > len(is_jump)
    return bool(_COUNTER_NAME.search(name) or (is_fluctuating and not is_small_decrease.any()))


def compute_increases(
    times: _Floats, counter: _Floats, is_restart: NDArray[np.bool_] | None = None
) -> _Floats:
    """Return the increase between each two consecutive samples, or NaN at a reset or bad poll.

    A decrease is a wrap at 32 or 64 bits only if neighboring samples reach the rate that it
    implies. In doubt it is a reset: a missing value does less harm than an invented surge.
    No wrap ends at a sample with `is_restart`, where another counter was reset.
    """
    is_failed = np.equal.outer(_LIMITS, counter).any(axis=0)
    counter = counter % 2**32 if _is_signed(counter) else counter
    increases, seconds = np.diff(counter), np.diff(times)
    rows = np.flatnonzero(increases < 0)
    neighbors = rows[:, None] + np.arange(-_NEIGHBOR_COUNT, _NEIGHBOR_COUNT + 1)
    rates = (increases / seconds).take(neighbors, mode="clip")
    # The return from a failed poll is no evidence of a rate, unless every increase looks like one.
    is_suspect = _find_false_increases(counter, increases < 0).take(neighbors, mode="clip")
    highest_rates = rates.max(axis=1, where=~is_suspect, initial=-1)
    highest_rates = np.where(highest_rates < 0, rates.max(axis=1), highest_rates)
    wrapped = increases[rows] + (2.0**64 if (counter >= 2**32).any() else 2.0**32)
    has_wrapped = (wrapped >= 0) & (wrapped <= _MAXIMUM_WRAP_FACTOR * highest_rates * seconds[rows])
    if is_restart is not None:
        has_wrapped &= ~is_restart[rows + 1]
    increases[rows] = np.where(has_wrapped, wrapped, np.nan)
    increases[_find_false_increases(counter, np.isnan(increases))] = np.nan
    # Near a wrap, a failed poll looks like traffic. But no counter stops exactly on its limit.
    is_failed |= np.equal.outer(_LIMITS, counter).any(axis=0)
    runs = np.cumsum(np.diff(counter, prepend=counter[:1]) != 0)
    reach = _MAXIMUM_WRAP_FACTOR * highest_rates * seconds[rows]
    is_near_wrap = wrapped <= reach * (np.bincount(runs)[runs[rows + 1]] + 1)
    is_failed |= (counter <= 0) & np.isin(runs, runs[rows[is_near_wrap] + 1])
    increases[is_failed[:-1] | is_failed[1:]] = np.nan
    return increases


def find_doubled_increases(times: _Floats, increases: _Floats, repeated_times: _Floats) -> _Rows:
    """Return the indices of the `increases` that a backward clock step of one interval explains.

    Such a step repeats one of `times`, and adds the next interval's traffic to it. In doubt it is
    a step, unless the logger often writes a row again.
    """
    rows = times.searchsorted(repeated_times)
    rows = rows[times.searchsorted(repeated_times, "right") > rows]
    rows = rows[np.diff(rows, prepend=0) > _NEIGHBOR_COUNT] - 1
    rates = increases / np.diff(times)
    return rows.compress(rates[rows] > _MAXIMUM_REVISION_FACTOR * rates[rows - 1])


def mark_ambiguous_gaps(times: _Floats, counter: _Floats, increases: _Floats) -> NDArray[np.bool_]:
    """Return the gaps between `times` in which a 32-bit `counter` can pass its whole range."""
    seconds = np.diff(times)
    highest_rate = np.fmax.reduce(increases / seconds, initial=0)
    return np.asarray((highest_rate * seconds >= 2**32) & (counter < 2**32).all())


def find_resets(times: _Floats, counter: _Floats) -> NDArray[np.bool_]:
    """Return the samples at which `counter`, which may have NaNs, decreases without a wrap."""
    rows, is_reset = np.flatnonzero(~np.isnan(counter)), np.zeros(len(counter), np.bool_)
    values = counter[rows]
    is_decrease = np.diff(values % 2**32 if _is_signed(values) else values) < 0
    is_reset[rows[1:]] = is_decrease & np.isnan(compute_increases(times[rows], values))
    return is_reset


def _is_signed(values: _Floats) -> bool:
    """Return whether `values` print a 32-bit counter as signed, and not error codes."""
    if not (len(values) and -(2**31) <= values.min() < -(2**16) and values.max() < 2**31):
        return False
    changes_sign = ((values[:-1] > 2**30) & (values[1:] < -(2**30))).any()
    distinct_count = 1 + np.count_nonzero(np.diff(np.sort(values[values < -(2**16)])))
    return bool(changes_sign or distinct_count > _MAXIMUM_ERROR_CODE_COUNT)


def _find_false_increases(counter: _Floats, is_reset: NDArray[np.bool_]) -> NDArray[np.bool_]:
    """Return the steps from or to a failed poll, which reads as 0 or another wrong value.

    Such a step cancels an apparent reset at once. After a real reset the counter climbs gradually.
    """
    steps, starts = np.diff(counter), counter[:-1]
    resets = np.maximum.accumulate(np.where(is_reset, np.arange(len(steps)), 0))
    is_false = is_reset[resets] & (starts < starts[resets]) & (steps >= -steps[resets])
    counts = is_false.cumsum()
    is_false &= counts - counts[resets] == 1  # Only the first such step cancels the reset.
    is_false[:-1] |= is_reset[1:] & (steps[:-1] >= -steps[1:])
    # No reset precedes the failure of the first poll.
    highest_step = steps.max(where=(starts > 0) & ~is_false, initial=0)
    is_false |= (starts <= 0) & (steps > _MAXIMUM_START_FACTOR * highest_step)
    # Consecutive failures repeat one value, so a step of 0 belongs to the next change.
    changes = np.where(steps != 0, np.arange(len(steps)), len(steps) - 1)
    return np.asarray(is_false[np.minimum.accumulate(changes[::-1])[::-1]])

"""Cumulative counters, which wrap or reset."""

import re

import numpy as np
from numpy.typing import NDArray

from sparsefed.telemetry.read_options import ReadOptions
from sparsefed.telemetry.tables import is_listed

INTEGER_LIMITS = (-(2.0**31), *(2.0**width - 1 for width in (31, 32, 63, 64)))

_COUNTER_NAME = re.compile(
    r"bytes|octets|packets|total|counter|cumulative|(?:^|_)(?:rx|tx|in|out|sent|received)$"
)
_RATE_NAME = re.compile(r"(?:^|_)(?:per|rate|sec|s|[kmg]?bps|[kmg]?bits?)(?:_|$)")
_MINIMUM_CHANGE_COUNT = 24
_MINIMUM_NAMED_CHANGE_COUNT = 3
_MAXIMUM_FALLING_SHARE = 0.2  # A sum of the clients' counters falls whenever one leaves.
_MAXIMUM_NAMED_FALLING_SHARE = 0.25
_GAP_TOLERANCE = 0.05
_GAP_DEVIATION_FACTOR = 6
_MAXIMUM_WRAP_FACTOR = 1.25
_MAXIMUM_START_FACTOR = 10
_MAXIMUM_ERROR_CODE_COUNT = 2
_NEIGHBOR_COUNT = 6  # On each side.

_Floats = NDArray[np.float64]
_Rows = NDArray[np.intp]


def has_counter_name(name: str) -> bool:
    return bool(_COUNTER_NAME.search(name)) and not _RATE_NAME.search(name)


def resembles_counter(values: _Floats, name: str = "") -> bool:
    """Return whether most changes of `values` are increases, or they often wrap.

    A column that is named like a counter needs only a few increases.
    """
    changes = np.diff(values)
    change_count, fall_count = np.count_nonzero(changes), np.count_nonzero(changes < 0)
    further_count = change_count - _MINIMUM_NAMED_CHANGE_COUNT
    if has_counter_name(name) and fall_count <= _MAXIMUM_NAMED_FALLING_SHARE * further_count:
        return True
    if change_count < _MINIMUM_CHANGE_COUNT:
        return False
    # A 32-bit counter that wraps every few rows is spread evenly over its range.
    values = values + 2**31 * _is_signed(values)
    spans_range = 0 <= values.min() < 0.1 * 2**32 and 0.9 * 2**32 < values.max() < 2**32
    fills_range = spans_range and 0.35 < np.mean(values < 2**31) < 0.65
    return bool(fills_range or fall_count <= _MAXIMUM_FALLING_SHARE * change_count)


def describe_undeclared_counter(name: str, values: _Floats, options: ReadOptions) -> str | None:
    """Return a message if the column `name` counts traffic, and `options` do not classify it."""
    values = values[~np.isnan(values)]
    if is_listed(name, (*options.counter_columns, *options.gauge_columns)):
        return None
    if not (resembles_counter(values, name) and counts_traffic(name, values)):
        return None
    return (
        f"{name} resembles a cumulative counter; list it in counter_columns if it is one, or else "
        "in gauge_columns"
    )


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

    A decrease is a wrap at 32 or 64 bits only if the rate that it implies is within the range of
    the neighboring samples. In doubt it is a reset: a missing value is better than a false one.
    No wrap ends at a sample with `is_restart`, where another counter was reset.
    """
    is_failed = np.equal.outer(INTEGER_LIMITS, counter).any(axis=0)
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
    lowest_rates = rates.min(axis=1, where=rates >= 0, initial=np.inf)
    has_wrapped &= _MAXIMUM_WRAP_FACTOR * wrapped >= lowest_rates * seconds[rows]
    if is_restart is not None:
        has_wrapped &= ~is_restart[rows + 1]
    increases[rows] = np.where(has_wrapped, wrapped, np.nan)
    increases[_find_false_increases(counter, np.isnan(increases))] = np.nan
    # Near a wrap, a failed poll looks like traffic. But no counter stops exactly on its limit.
    is_failed |= np.equal.outer(INTEGER_LIMITS, counter).any(axis=0)
    runs = np.cumsum(np.diff(counter, prepend=counter[:1]) != 0)
    reach = _MAXIMUM_WRAP_FACTOR * highest_rates * seconds[rows]
    is_near_wrap = wrapped <= reach * (np.bincount(runs)[runs[rows + 1]] + 1)
    is_failed |= (counter <= 0) & np.isin(runs, runs[rows[is_near_wrap] + 1])
    increases[is_failed[:-1] | is_failed[1:]] = np.nan
    return increases


def find_shortened_gaps(times: _Floats, interval: float) -> _Rows:
    """Return the gaps between `times` that are shorter than `interval` and than jitter explains.

    Such a gap is an early sample or a backward clock step, so its true duration is unknown.
    """
    gaps = np.diff(times)
    rows = 1 + np.flatnonzero(gaps[1:] < (1 - _GAP_TOLERANCE) * np.minimum(gaps[:-1], interval))
    offsets = np.arange(-_NEIGHBOR_COUNT, _NEIGHBOR_COUNT + 1)
    neighbors = gaps.take(rows[:, None] + offsets, mode="wrap")
    medians = np.sort(neighbors)[:, _NEIGHBOR_COUNT]
    deviations = np.sort(np.abs(neighbors - medians[:, None]))[:, _NEIGHBOR_COUNT]
    tolerances = np.maximum(_GAP_TOLERANCE * medians, _GAP_DEVIATION_FACTOR * deviations)
    return rows.compress(gaps[rows] < medians - tolerances)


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

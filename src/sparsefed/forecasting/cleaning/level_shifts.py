"""Spans in which a column is multiplied by a constant, as after a change of its unit."""

import itertools
import math
from dataclasses import dataclass
from typing import TypeVar

import numpy as np
from numpy.typing import NDArray

from sparsefed.forecasting.cleaning.runs import Span, select_quantile
from sparsefed.forecasting.cleaning.spikes import CONFIRMATION_ROW_COUNT, compute_daily_maxima
from sparsefed.forecasting.features import Floats, Rows
from sparsefed.units import HOURS_PER_DAY

# All levels are natural logarithms.
_MINIMUM_SHIFT = math.log(5)
_MINIMUM_SHORT_SHIFT = math.log(200)
"""A smaller shift can be a surge, unless it lasts for `_LONG_DAY_SHARE` of a day."""
_LONG_DAY_SHARE = 0.75
_MINIMUM_DAY_COUNT = 5  # Before that, a weekend looks like a small shift.
_MINIMUM_ACTIVE_SHARE = 0.85
_MINIMUM_SPARSE_PEAK = math.log(50)  # Below it, a wrong unit changes log1p too little to matter.
_SEARCH_THRESHOLDS = (math.log(1000) / 2, math.log(8) / 2)
_MINIMUM_MARGIN = math.log(3)
_SHORT_PEAK_MARGIN = math.log(10)
_MARGIN_SPREAD_FACTOR = 0.75
_MINIMUM_REFERENCE_LENGTH = 24
_PROFILE_LIMIT = 3.0
_PREFIX_SHIFT, _BYTE_SHIFT = math.log(1000), math.log(8)

_ScalarT = TypeVar("_ScalarT", bound=np.generic)


@dataclass(frozen=True)
class _Rise:
    """A candidate: the levels from `start` up to `stop` are higher than the others by `shift`."""

    start: int
    stop: int
    shift: float

    @property
    def length(self) -> int:
        return self.stop - self.start

    def select_others(self, array: NDArray[_ScalarT]) -> NDArray[_ScalarT]:
        return np.concatenate([array[: self.start], array[self.stop :]])


@dataclass(frozen=True)
class LevelShift:
    """The values from `start` up to `stop` are `factor` times the others."""

    start: int
    stop: int
    factor: float


def find_level_shift(
    values: Floats, rows: Rows, zero_count: int, rows_per_day: int
) -> LevelShift | None:
    """Return an abrupt shift of the nonzero `values`, at `rows`, beyond their usual variation."""
    if len(values) <= _MINIMUM_REFERENCE_LENGTH:
        return None
    logs = np.log(np.abs(values))
    # On a link that is often idle, one client changes the level by orders of magnitude.
    is_sparse = len(rows) < _MINIMUM_ACTIVE_SHARE * (len(rows) + zero_count)
    is_new = len(rows) < _MINIMUM_DAY_COUNT * rows_per_day
    minimum_shift = _MINIMUM_SHORT_SHIFT if is_sparse or is_new else _MINIMUM_SHIFT
    if np.ptp(logs) < minimum_shift or (is_sparse and logs.max() < _MINIMUM_SPARSE_PEAK):
        return None
    levels = _remove_daily_profile(logs, rows, rows_per_day)
    levels -= select_quantile(levels, 0.5)
    for threshold, sign in itertools.product(_SEARCH_THRESHOLDS, (1, -1)):
        rise = _find_rise(sign * levels, rows_per_day, threshold)
        if rise and rise.shift >= _MINIMUM_SHORT_SHIFT and not is_sparse:
            rise = _align_edges(_split_at_return(rise, sign * levels), sign * logs)
        if (
            rise
            and rise.shift >= minimum_shift
            and (is_sparse or _is_abrupt(rise, sign * levels, rows_per_day))
            and _changes_range(rise, sign * logs, rows, rows_per_day)
            and _exceeds_variation(rise, sign * levels, rows, rows_per_day)
        ):
            return LevelShift(rise.start, rise.stop, math.exp(sign * _round_to_unit(rise.shift)))
    return None


def _remove_daily_profile(levels: Floats, rows: Rows, rows_per_day: int) -> Floats:
    """Subtract the usual difference between each hour of the day and the day's mean."""
    hours = rows * HOURS_PER_DAY // rows_per_day
    starts = np.concatenate([[0], np.flatnonzero(hours[1:] != hours[:-1]) + 1])
    counts = np.diff(starts, append=len(rows))

    def compute_group_means(groups: Rows, values: NDArray[np.floating]) -> Floats:
        means = np.bincount(groups, values * counts) / np.maximum(np.bincount(groups, counts), 1)
        return means.astype(np.float32).take(groups)

    days, hours_of_day = np.divmod(hours[starts], HOURS_PER_DAY)
    means = np.add.reduceat(levels, starts) / counts
    deviations = (means - compute_group_means(days, means)).clip(-_PROFILE_LIMIT, _PROFILE_LIMIT)
    return levels - compute_group_means(hours_of_day, deviations).repeat(counts)


def _find_rise(levels: Floats, rows_per_day: int, threshold: float) -> _Rise | None:
    """Return the span whose `levels` are most clearly above `threshold`, if it is long enough."""

    def has_minimum_length(start: int, stop: int, shift: float) -> bool:
        is_long = stop - start >= _LONG_DAY_SHARE * rows_per_day
        minimum_shift = _MINIMUM_SHIFT if is_long else _MINIMUM_SHORT_SHIFT
        return stop - start >= CONFIRMATION_ROW_COUNT and shift >= minimum_shift

    length = len(levels)
    for _ in range(2):  # The second pass has the threshold midway between the two levels.
        start, stop = _find_highest_span(levels, threshold)
        if not CONFIRMATION_ROW_COUNT <= stop - start <= length - _MINIMUM_REFERENCE_LENGTH:
            return None
        # `levels` has the median 0, which a short span hardly affects.
        is_short = stop - start < length / 8
        base = 0.0 if is_short else select_quantile(np.delete(levels, slice(start, stop)), 0.5)
        shift = select_quantile(levels[start:stop], 0.5) - base
        if not has_minimum_length(start, stop, shift):
            return None
        threshold = base + shift / 2
    # A return to the other level needs as many rows as the shift, and must not be a usual dip.
    has_returned = has_minimum_length(stop, length, shift) and (
        length - stop > rows_per_day / 4
        or select_quantile(levels[stop:], 0.5)
        < select_quantile(levels[start:stop], 0.01) - _MINIMUM_MARGIN
    )
    stop = stop if has_returned else length
    return _Rise(start, stop, shift) if stop - start <= length - _MINIMUM_REFERENCE_LENGTH else None


def _split_at_return(rise: _Rise, levels: Floats) -> _Rise:
    """Return the later part of `rise`, if it is two faults with valid rows between them."""
    inside = levels[rise.start : rise.stop]
    threshold = select_quantile(inside, 0.5) - 0.75 * rise.shift
    start, stop = _find_highest_span(-inside, -threshold)
    is_split = min(stop - start, rise.length - stop) >= _MINIMUM_REFERENCE_LENGTH
    later_part = _Rise(rise.start + stop, rise.stop, rise.shift)
    return later_part if is_split and inside[stop] - inside[stop - 1] > rise.shift / 2 else rise


def _align_edges(rise: _Rise, logs: Floats) -> _Rise:
    """Extend `rise` to nearby jumps. On an unusual day, the daily profile hides its outer rows."""
    steps = np.diff(logs, prepend=logs[:1], append=logs[-1:])

    def count_hidden_rows(outward_steps: Floats) -> int:
        return int(np.argmax(outward_steps[:_MINIMUM_REFERENCE_LENGTH] > rise.shift / 2))

    start = rise.start - count_hidden_rows(steps[rise.start :: -1])
    stop = rise.stop + count_hidden_rows(-steps[rise.stop :])
    has_reference = len(logs) - (stop - start) >= _MINIMUM_REFERENCE_LENGTH
    return _Rise(start, stop, rise.shift) if has_reference else rise


def _find_highest_span(levels: Floats, threshold: float) -> Span:
    """Return the span with the largest sum of `levels - threshold`."""
    is_above = levels > threshold
    if not is_above.any():
        return 0, 0
    # The span starts and stops at crossings, which are far fewer than the levels.
    crossings = np.flatnonzero(is_above[1:] != is_above[:-1]) + 1
    bounds = np.concatenate([[0], crossings, [len(levels)]])
    sums = np.zeros(len(bounds), np.float32)
    np.cumsum(np.add.reduceat(levels - threshold, bounds[:-1]), out=sums[1:])
    stop = (sums - np.fmin.accumulate(sums)).argmax()
    return int(bounds[sums[: stop + 1].argmin()]), int(bounds[stop])


def _is_abrupt(rise: _Rise, levels: Floats, rows_per_day: int) -> bool:
    """Return whether most of the shift happens within an hour, at each of its ends."""
    window = min(max(rows_per_day // HOURS_PER_DAY, CONFIRMATION_ROW_COUNT), rise.length)
    return all(
        sign * (levels[edge:][:window].mean() - levels[:edge][-window:].mean()) > rise.shift / 2
        for edge, sign in ((rise.start, 1), (rise.stop, -1))
        if 0 < edge < len(levels)
    )


def _changes_range(rise: _Rise, logs: Floats, rows: Rows, rows_per_day: int) -> bool:
    """Return False for a surge to a known height, and for a weekend, whose nights are as usual."""
    inside, outside = logs[rise.start : rise.stop], rise.select_others(logs)
    inside_rows, outside_rows = rows[rise.start : rise.stop], rise.select_others(rows)
    is_short = inside_rows[-1] - inside_rows[0] < _LONG_DAY_SHARE * rows_per_day
    if is_short or rise.length < _MINIMUM_REFERENCE_LENGTH:
        return select_quantile(inside, 0.75) > float(outside.max()) + _SHORT_PEAK_MARGIN
    if rise.shift < _MINIMUM_SHORT_SHIFT:
        return all(
            select_quantile(inside, share) - select_quantile(outside, share) > rise.shift / 2
            for share in (0.1, 0.9)
        )

    def compute_range(values: Floats, value_rows: Rows) -> NDArray[np.float64]:
        maxima = compute_daily_maxima(values, value_rows, rows_per_day)
        minima = -compute_daily_maxima(-values, value_rows, rows_per_day)
        return np.array([select_quantile(minima, 0.25), select_quantile(maxima, 0.75)])

    changes = compute_range(inside, inside_rows) - compute_range(outside, outside_rows)
    return bool(changes.min() > 0 and changes.mean() > rise.shift / 2)


def _exceeds_variation(rise: _Rise, levels: Floats, rows: Rows, rows_per_day: int) -> bool:
    """Return whether the span is well above the means of as many other consecutive levels."""
    others = rise.select_others(levels)
    length = min(rise.length, rows_per_day, len(others) // 2)
    sums = np.cumsum(others)
    means = (sums[length:] - sums[:-length]) / length
    peaks = compute_daily_maxima(means, rise.select_others(rows)[length:], rows_per_day)
    spread = select_quantile(means, 0.75) - select_quantile(means, 0.25)
    # A quantile and not the maximum, because other days can have faults too.
    limit = select_quantile(peaks, 0.5) + max(_MINIMUM_MARGIN, _MARGIN_SPREAD_FACTOR * spread)
    return len(peaks) > 1 and select_quantile(levels[rise.start : rise.stop], 0.5) > limit


def _round_to_unit(shift: float) -> float:
    """Return the nearest ratio of bits or bytes with SI prefixes, if it is within the noise."""
    nearest = _PREFIX_SHIFT * round(shift / _PREFIX_SHIFT)
    if abs(shift - nearest) >= _MINIMUM_SHIFT:
        nearest += math.copysign(_BYTE_SHIFT, shift - nearest)
    return nearest if abs(nearest - shift) < nearest / 4 else shift

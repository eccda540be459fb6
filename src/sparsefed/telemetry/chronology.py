"""What the order of a file's rows says about their timestamps."""

from bisect import bisect_left
from datetime import tzinfo
from itertools import takewhile

import numpy as np
from numpy.typing import NDArray

from sparsefed.telemetry.measurements import convert_to_datetime
from sparsefed.telemetry.time_grid import compute_median, is_confirmed
from sparsefed.units import SECONDS_PER_DAY

_MAXIMUM_GAP_SECONDS = 366 * SECONDS_PER_DAY
_ISOLATION_FACTOR = 100
_HALF_HOUR_SECONDS = 1_800
_MINIMUM_REGULAR_SHARE = 0.75
_JITTER_SHARE = 0.2
_MAXIMUM_BACKWARD_SHARE = 0.25  # Above it, a file's order says nothing about its clock.

_Times = NDArray[np.float64]


def is_newest_first(times: _Times) -> bool:
    return bool(np.sign(np.diff(times)).sum() < -len(times) / 3)


def resolve_repeated_hour(times: _Times, time_zone: tzinfo, known_time: float) -> None:
    """Give the `times` that recur at the end of daylight saving time their second meaning.

    `known_time` is that of the newest row from before the file.
    """
    # A repeated line keeps its pass. Only with a longer interval is it the next pass's row.
    is_first = np.diff(times, prepend=-np.inf) != 0
    is_long = np.abs(np.diff(times[is_first], prepend=-np.inf, append=np.inf)) > _HALF_HOUR_SECONDS
    is_first |= (is_long[:-1] & is_long[1:])[is_first.cumsum() - 1]
    _assign_passes(first_times := times[is_first], time_zone, known_time)
    times[:] = first_times[is_first.cumsum() - 1]


def _assign_passes(times: _Times, time_zone: tzinfo, known_time: float) -> None:
    # A file that begins in the second pass has no step back. The rows around it show the pass.
    second_times = (_convert_to_second_pass(time, time_zone) for time in times)
    pairs = takewhile(lambda pair: pair[1] > pair[0] + 1, zip(times, second_times, strict=True))
    if leading_times := [second_time for _, second_time in pairs]:
        count = len(leading_times)
        is_increasing = (np.diff(times[: count + 1]) > 0).all()
        if is_increasing and (count < len(times) or times[-1] < known_time):
            times[:count] = leading_times
    for first_row in np.flatnonzero(np.diff(times) <= 0) + 1:
        for row in range(first_row, len(times)):
            time = _convert_to_second_pass(times[row], time_zone)
            if not times[row] <= times[row - 1] < round(time, 3):
                break
            times[row] = time


def is_within_first_pass(times: _Times, time_zone: tzinfo) -> bool:
    """Return whether all `times` recur at the end of daylight saving time."""
    first, last = times.min(), times.max()
    return all(_convert_to_second_pass(time, time_zone) > last + 1 for time in (first, last))


def _convert_to_second_pass(time: float, time_zone: tzinfo) -> float:
    return convert_to_datetime(time).astimezone(time_zone).replace(fold=1).timestamp()


def find_misdated_rows(times: _Times, interval: float | None) -> NDArray[np.bool_]:
    """Return which of `times`, in the order of measurement, contradict the last row's clock."""
    is_misdated = np.zeros(len(times), bool)
    steps, sorted_times = np.diff(times), np.sort(times, kind="stable")
    gaps = np.diff(sorted_times)
    if 0 < np.sum(steps < 0) <= max(2, _MAXIMUM_BACKWARD_SHARE * len(steps)):
        typical_gap = float(np.quantile(gaps[gaps > 0], 0.5, method="lower"))
        # Sorting interleaves two runs with different phases, which makes the gaps uneven.
        typical_step = compute_median(steps)
        gap_share = np.isclose(gaps[gaps > 0], typical_gap, _JITTER_SHARE).mean()
        step_share = np.isclose(steps, typical_step, _JITTER_SHARE).mean()
        is_uneven = gap_share < min(step_share, _MINIMUM_REGULAR_SHARE)
        # Opposite phases give even gaps, as two pollers that take turns do at half the interval.
        is_declared = np.isclose(typical_step, interval or 0, _JITTER_SHARE)
        if (is_uneven or is_declared) and is_confirmed(times, typical_step):
            typical_gap = max(typical_gap, typical_step)
        if (steps > 0).any() and steps.min() < -(interval or typical_gap) / 2:
            # A run that only continues a misdated one is misdated too.
            while (is_wrong := _find_displaced_rows(times[~is_misdated], typical_gap)).any():
                is_misdated[~is_misdated] = is_wrong
    period_starts = sorted_times[1:][gaps > _MAXIMUM_GAP_SECONDS]
    periods = np.searchsorted(period_starts, times, side="right")
    is_misdated |= periods != periods[-1]
    return is_misdated


def find_written_interval(times: _Times) -> tuple[float, float] | None:
    """Return the usual step of `times` as written and as sorted, if sorting shortens it.

    That is the case for pollers that take turns, and equally after a backward clock step.
    """
    steps, gaps = np.diff(times), np.diff(np.sort(times))
    if (steps >= 0).all() or not (gaps > 0).any():
        return None
    step, gap = compute_median(steps), compute_median(gaps[gaps > 0])
    is_regular = np.isclose(steps, step, _JITTER_SHARE).mean() >= _MINIMUM_REGULAR_SHARE
    is_even = np.isclose(gaps[gaps > 0], gap, _JITTER_SHARE).mean() >= _MINIMUM_REGULAR_SHARE
    return (step, gap) if is_regular and is_even and step > 1.5 * gap else None


def find_clock_steps(times: _Times, is_removed: NDArray[np.bool_]) -> NDArray[np.intp]:
    """Return the indices in `times[~is_removed]` of the rows that follow a step of the clock.

    The removed rows then continue a neighbor. Others only interrupt the rows of one clock.
    """
    steps = np.diff(times)
    usual_step = np.sort(steps)[len(steps) // 2]
    edges = np.flatnonzero(np.diff(is_removed) & (steps > 0) & (steps <= 1.5 * usual_step))
    kept_rows = np.flatnonzero(~is_removed)
    return np.asarray(kept_rows.searchsorted(edges[edges < kept_rows[-1]], "right"))


def find_first_continued_time(times: _Times) -> float:
    """Return the earliest of `times`, without a few that lie long before all the others.

    A clock that is not set yet shows the firmware's date. If the gap is an outage instead, the
    rows before it are too few to matter.
    """
    sorted_times = np.sort(times[times <= times[-1]], kind="stable")
    gaps = np.diff(sorted_times)
    counts = 1 + np.flatnonzero(gaps[: len(sorted_times) // 4] > SECONDS_PER_DAY)
    if len(counts):
        covered_seconds = counts * np.quantile(gaps[gaps > 0], 0.5, method="lower")
        counts = counts[gaps[counts - 1] > _ISOLATION_FACTOR * covered_seconds]
    return float(sorted_times[counts.max(initial=0)])


def _find_displaced_rows(times: _Times, interval: float) -> NDArray[np.bool_]:
    """Return the runs of rows that are out of order, and that sorting does not explain.

    A run was only written out of order if it fills a gap or continues other rows. One that
    overlaps the ordered rows, or lies apart before or after them, has wrong dates.
    """
    if (np.diff(times) > 0).all():
        return np.zeros(len(times), bool)
    is_displaced = ~_find_longest_increasing_rows(times)
    ordered, rows = times[~is_displaced], np.flatnonzero(is_displaced)
    displaced, sorted_times = times[rows], np.sort(times)
    is_start = (np.diff(rows, prepend=-2) > 1) | (np.diff(displaced, prepend=np.inf) <= 0)
    # Exports with a gap between them form one run, which other rows can continue at that gap.
    starts = np.flatnonzero(is_start | (np.diff(displaced, prepend=np.inf) > 1.5 * interval))
    first, last = displaced[starts], np.maximum.reduceat(displaced, starts)
    is_continued = _has_time_between(sorted_times, first - 1.5 * interval, first - interval / 2)
    is_continued |= _has_time_between(sorted_times, last + interval / 2, last + 1.5 * interval)
    first_parts = np.flatnonzero(is_start[starts])
    is_connected = np.logical_or.reduceat(is_continued, first_parts)
    is_connected |= np.logical_and.reduceat(
        (first > ordered[0]) & (last < ordered[-1]), first_parts
    )

    # A run with a shorter interval of its own comes closer to the rows that it continues.
    steps = np.where(is_start, interval, np.diff(displaced, prepend=0)).clip(max=interval)
    reach = np.minimum(steps, np.roll(steps, -1)) / 2
    is_overlapping = _has_time_between(ordered, displaced - reach, displaced + reach)
    is_wrong = np.logical_or.reduceat(is_overlapping, starts[first_parts]) | ~is_connected
    is_displaced[rows] = is_wrong[is_start.cumsum() - 1]
    return is_displaced


def _has_time_between(sorted_times: _Times, lows: _Times, highs: _Times) -> NDArray[np.bool_]:
    return sorted_times.searchsorted(highs, "right") > sorted_times.searchsorted(lows, "right")


def _find_longest_increasing_rows(times: _Times) -> NDArray[np.bool_]:
    """Return the longest strictly increasing subsequence that ends with the last row."""
    lowest_ends: list[float] = []
    lengths = np.empty(len(times), np.intp)
    for row, time in enumerate(times.tolist()):
        lengths[row] = length = bisect_left(lowest_ends, time)
        lowest_ends[length : length + 1] = [time]
    is_member, length = np.zeros(len(times), bool), lengths[-1]
    for row in reversed(range(len(times))):
        if lengths[row] == length:
            is_member[row], length = True, length - 1
    return is_member

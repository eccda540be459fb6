"""Keeps the budget day in step with UTC, as a majority of the nodes' wall clocks has it.

A day lasts at least 24 hours of cluster time, so wrong wall clocks cannot renew a budget early. If
a day does not start at their midnight, it is extended until one. Only after a reboot of all
machines, whose downtime the cluster time may lack, can a day be shorter.
"""

from collections.abc import Sequence

from msgspec.structs import replace

from sparsefed.coordinator.fleet.records import Clock
from sparsefed.coordinator.state.cluster_time import get_day_end, get_day_start
from sparsefed.units import SECONDS_PER_DAY

TOLERANCE_SECONDS = 2.0
"""Smaller differences are within the error of reading clocks over the network."""

# A regular day follows a step of the wall clocks by up to this much, in either direction.
_DAY_TOLERANCE_SECONDS = 60.0
# A step forward by up to this much is spread over several days, instead of costing a day's budget.
_MAXIMUM_SPREAD_SECONDS = 900.0


def advance_budget_day(
    clock: Clock, now: float, wall_times: Sequence[float], node_count: int
) -> Clock:
    """Return the clock at the cluster time `now`. `wall_times` are those of the reachable nodes."""
    utc_offset = _find_utc_offset(clock.utc_offset, [time - now for time in wall_times], node_count)
    if now < get_day_end(clock) and utc_offset == clock.utc_offset:
        return clock
    utc_day = int((now + utc_offset) // SECONDS_PER_DAY)
    midnight = utc_day * SECONDS_PER_DAY - utc_offset
    # A step may soon be corrected, so it does not extend a day that was regular.
    is_extensible = clock.day_seconds >= SECONDS_PER_DAY + _DAY_TOLERANCE_SECONDS
    if _has_started_in_downtime(clock):
        # A step back can refute that downtime, and with it the hours that the day seems to have.
        is_extensible |= utc_offset < clock.utc_offset
    if now >= get_day_end(clock):
        clock, is_extensible = _start_day(clock, now, midnight), True
    clock = replace(clock, utc_offset=utc_offset)
    day_seconds = _compute_day_seconds(clock, midnight + SECONDS_PER_DAY)
    maximum_seconds = (2 if is_extensible else 1) * SECONDS_PER_DAY
    if day_seconds >= maximum_seconds + _DAY_TOLERANCE_SECONDS:
        day_seconds = maximum_seconds
    return replace(clock, day_seconds=day_seconds)


def end_correction(clock: Clock, now: float) -> Clock:
    """Stop taking steps for downtime. If that included a midnight, the day has ended there."""
    has_downtime = (
        clock.reboot_utc_offset is not None and clock.utc_offset > clock.reboot_utc_offset
    )
    clock = replace(clock, reboot_utc_offset=None)
    midnight = now - (now + clock.utc_offset) % SECONDS_PER_DAY
    day_seconds = midnight - get_day_start(clock)
    # An irregular day can contain a midnight from before the shutdown.
    has_midnight = midnight + clock.utc_offset > clock.shutdown_utc_time - _DAY_TOLERANCE_SECONDS
    if has_downtime and has_midnight and day_seconds >= _DAY_TOLERANCE_SECONDS:
        clock = replace(clock, day_seconds=day_seconds)
        return _start_day(clock, get_day_end(clock), midnight)
    return clock


def _has_started_in_downtime(clock: Clock) -> bool:
    """Return whether the day started between the last outage's start and all machines' boots."""
    if not clock.boots or clock.outage is None:
        return False
    boot_time = min(boot.time for boot in clock.boots.values())
    return clock.outage[0] < get_day_start(clock) < min(boot_time, clock.outage[1])


def _start_day(clock: Clock, now: float, last_midnight: float) -> Clock:
    # The index counts days of cluster time, so a wrong date leaves no trace in it.
    skipped_count = int((now - get_day_end(clock)) // SECONDS_PER_DAY)
    day = clock.day + 1 + skipped_count
    day_start = max(get_day_end(clock) + skipped_count * SECONDS_PER_DAY, last_midnight)
    # The renewal at a reboot precedes the correction of the clocks.
    if max(day_start - last_midnight, now - day_start) < _DAY_TOLERANCE_SECONDS:
        clock = replace(clock, reboot_utc_offset=None)
    day_offset = day_start - day * SECONDS_PER_DAY
    return replace(clock, day=day, day_offset=day_offset, day_seconds=SECONDS_PER_DAY)


def _compute_day_seconds(clock: Clock, next_midnight: float) -> float:
    """Return the time from the day's start to the first midnight at which it may end."""
    seconds = next_midnight - get_day_start(clock)
    if clock.reboot_utc_offset is not None and clock.utc_offset > clock.reboot_utc_offset:
        # The step is taken for downtime, which belongs to the day.
        return seconds if seconds >= _DAY_TOLERANCE_SECONDS else seconds + SECONDS_PER_DAY
    if seconds < SECONDS_PER_DAY - _MAXIMUM_SPREAD_SECONDS:
        # A day that downtime has shortened still follows a small step.
        is_small_step = abs(seconds - clock.day_seconds) <= _DAY_TOLERANCE_SECONDS
        return seconds if is_small_step else seconds + SECONDS_PER_DAY
    return max(seconds, SECONDS_PER_DAY - _DAY_TOLERANCE_SECONDS)


def _find_utc_offset(current_offset: float, offsets: list[float], node_count: int) -> float:
    """Move `current_offset` only as far as a majority of the nodes is ahead of it, or behind it."""
    majority = node_count // 2 + 1
    if len(offsets) < majority:
        return current_offset
    offsets.sort()
    offset = min(max(current_offset, offsets[-majority]), offsets[majority - 1])
    if abs(offset - current_offset) <= TOLERANCE_SECONDS:
        return current_offset
    return 0.0 if abs(offset) <= TOLERANCE_SECONDS else offset

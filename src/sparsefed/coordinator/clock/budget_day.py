"""Keeps the budget day in step with UTC, as a majority of the nodes' wall clocks has it.

A day ends when those clocks run through midnight, or after 24 hours of cluster time. A step of the
clocks therefore never renews a budget by itself, and never delays a renewal.
"""

from collections.abc import Sequence

from msgspec.structs import replace

from sparsefed.coordinator.state.cluster_time import get_day_end, get_day_start
from sparsefed.coordinator.state.records import Clock
from sparsefed.units import SECONDS_PER_DAY

TOLERANCE_SECONDS = 2.0
"""Smaller differences are within the error of reading clocks over the network."""

# A step back by less than this extends a day, instead of adding one that lasts only seconds.
_MINIMUM_DAY_SECONDS = 60.0


def advance_budget_day(
    clock: Clock, now: float, wall_times: Sequence[float], node_count: int
) -> Clock:
    """Return the clock at the cluster time `now`. `wall_times` are those of the reachable nodes."""
    utc_offset = _find_utc_offset(clock.utc_offset, [time - now for time in wall_times], node_count)
    utc_day = int((now + utc_offset) // SECONDS_PER_DAY)
    midnight = utc_day * SECONDS_PER_DAY - utc_offset
    if now >= get_day_end(clock):
        # The index counts days of cluster time, so a wrong date leaves no trace in it.
        skipped_count = int((now - get_day_end(clock)) // SECONDS_PER_DAY)
        day = clock.day + 1 + skipped_count
        day_start = max(get_day_end(clock) + skipped_count * SECONDS_PER_DAY, midnight)
        clock = replace(clock, day=day, day_offset=day_start - day * SECONDS_PER_DAY)
    elif utc_offset == clock.utc_offset:
        return clock
    day_seconds = midnight + SECONDS_PER_DAY - get_day_start(clock)
    if day_seconds < _MINIMUM_DAY_SECONDS:
        day_seconds += SECONDS_PER_DAY
    elif day_seconds >= SECONDS_PER_DAY + _MINIMUM_DAY_SECONDS:
        day_seconds = SECONDS_PER_DAY
    return replace(clock, utc_offset=utc_offset, day_seconds=day_seconds)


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

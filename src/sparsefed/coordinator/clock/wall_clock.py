"""Keeps the cluster's day and time in step with the majority of the nodes' wall clocks."""

from collections.abc import Iterable, Mapping

from sparsefed.coordinator.state.records import Clock
from sparsefed.units import SECONDS_PER_DAY

# Smaller differences are within the error of reading the clocks over the network.
_TOLERANCE_SECONDS = 2.0
# Covers a leader failover at midnight, during which the day index does not advance.
_DAY_MARGIN_SECONDS = 600.0


def synchronize_clock(clock: Clock, node_times: Mapping[str, float | None]) -> Clock:
    """Return the clock record for the members' wall clocks. None marks an unreachable member."""
    times = {name: time for name, time in node_times.items() if time is not None}
    agreed_time = _find_agreed_time(clock, times, majority=len(node_times) // 2 + 1)
    if agreed_time is None:
        return clock
    offsets = {
        name: agreed_time - time
        for name, time in times.items()
        if abs(agreed_time - time - clock.offsets.get(name, 0.0)) > _TOLERANCE_SECONDS
    }
    return Clock(int(agreed_time // SECONDS_PER_DAY), clock.offsets | offsets)


def is_plausible_time(clock: Clock, time: float) -> bool:
    """Return False for a node's time that has jumped since the leader last stored its offset."""
    elapsed_seconds = time - clock.day * SECONDS_PER_DAY
    return -_DAY_MARGIN_SECONDS <= elapsed_seconds < SECONDS_PER_DAY + _DAY_MARGIN_SECONDS


def _find_agreed_time(clock: Clock, times: Mapping[str, float], majority: int) -> float | None:
    """Return the time that a majority has reached, but none before the start of the current day.

    If the wall clocks are behind that day, the cluster keeps its own time through the offsets.
    """
    day_start = clock.day * SECONDS_PER_DAY
    adjusted_times = [time + clock.offsets.get(name, 0.0) for name, time in times.items()]
    candidates: Iterable[float]
    for candidates in (times.values(), adjusted_times):
        current_times = sorted((time for time in candidates if time >= day_start), reverse=True)
        if len(current_times) >= majority:
            return current_times[majority - 1]
    return day_start if sum(time < day_start for time in adjusted_times) >= majority else None

"""The real clock: cluster time from the nodes' uptimes, and UTC from their wall clocks."""

import asyncio
import contextlib
import math
import statistics
from collections.abc import Awaitable, Callable, Mapping
from time import monotonic

import structlog
from msgspec.structs import replace

from sparsefed.coordinator.clock.budget_day import (
    TOLERANCE_SECONDS,
    advance_budget_day,
    end_correction,
)
from sparsefed.coordinator.clock.driver import RoundTime
from sparsefed.coordinator.devices.totals.activity import get_backoff_end
from sparsefed.coordinator.fleet.records import Boot, Clock
from sparsefed.coordinator.state.cluster_secrets import adjust_overlaps
from sparsefed.coordinator.state.cluster_time import (
    ClockReading,
    find_cluster_time,
    find_node_time,
    get_earliest_time,
)
from sparsefed.coordinator.state.context import CoordinatorContext
from sparsefed.coordinator.state.view import ClusterView, read_view, write_clock
from sparsefed.storage.watches import Watch

_POLL_SECONDS = 1.0
_REGISTRATION_POLL_SECONDS = 0.2
# Nodes without a vote may start much later, so a new cluster waits only this long for a majority.
_FIRST_AGREEMENT_TIMEOUT_SECONDS = 5.0
_REACHED_TIME_INTERVAL_SECONDS = 10.0
_MINIMUM_OUTAGE_SECONDS = 30.0
_MAXIMUM_RECOVERY_COUNT = 16
# The uptime within which NTP is expected to correct a clock that has missed the downtime.
_CORRECTION_UPTIME_SECONDS = 3_600.0
# A large cohort is rarely complete, and an early seal that is this much later delays no device.
_ROUND_POLL_SECONDS_PER_DEVICE = 1e-3
_ROUND_POLL_SHARE = 0.1
# The leader wakes this long before a deadline, to merge the segments that have arrived.
_MERGE_LEAD_SECONDS = 1.5

ClockReadings = Mapping[str, ClockReading | None]
"""By member, all taken at one instant. None marks an unreachable member."""

_logger = structlog.get_logger()


class WallClockDriver:
    def __init__(
        self, context: CoordinatorContext, read_clocks: Callable[[], Awaitable[ClockReadings]]
    ) -> None:
        self._context = context
        self._read_clocks = read_clocks
        self._known_clock: Clock | None = None
        self._agreement_deadline = math.inf
        self._reachable_names: list[str] = []

    async def synchronize_clock(self) -> None:
        readings, clock = await self._read_clocks(), self._known_clock
        self._reachable_names = [name for name, reading in readings.items() if reading]
        if clock is None or compute_clock(clock, readings) != clock:
            clock = await self._update_record()
        is_registered = readings.keys() <= clock.boots.keys()
        await asyncio.sleep(_POLL_SECONDS if is_registered else _REGISTRATION_POLL_SECONDS)

    def get_round_time(self, view: ClusterView) -> RoundTime | None:
        self._known_clock = view.clock
        # Until an outage is recorded, the devices that it has delayed would count as absent.
        is_recorded = view.time < view.clock.reached_time + _MINIMUM_OUTAGE_SECONDS
        return RoundTime(view.time) if view.has_exact_time and is_recorded else None

    async def wait_for_time(self, view: ClusterView, watch: Watch, poll_seconds: float) -> None:
        plan, now = view.control.plan, find_cluster_time(view.clock, self._context.node_name)
        if now is None or view.head.deadline is None:
            await asyncio.sleep(poll_seconds)
            return
        seconds = view.head.deadline - now
        seconds -= _MERGE_LEAD_SECONDS if seconds > _MERGE_LEAD_SECONDS + poll_seconds else 0
        cohort_seconds = _ROUND_POLL_SECONDS_PER_DEVICE * plan.cohort_size
        poll_seconds = max(
            poll_seconds, min(cohort_seconds, _ROUND_POLL_SHARE * plan.round_seconds)
        )
        timeout_seconds = min(seconds, _REACHED_TIME_INTERVAL_SECONDS + _POLL_SECONDS)
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(timeout_seconds):
                await asyncio.sleep(poll_seconds)
                await watch.wait_for_change()

    def list_standby_candidates(self) -> list[str]:
        return self._reachable_names

    def stop_driving(self) -> None:
        self._known_clock, self._reachable_names = None, []

    async def _update_record(self) -> Clock:
        view = await read_view(self._context)
        # The readings must be later than the record, which another leader may have written.
        clock, readings = view.clock, await self._read_clocks()
        if clock.boots or view.head.deadline is not None:
            clock = compute_clock(clock, readings)
        elif self._can_start_clock(readings):
            # The stored day is from the wall clock of the one node that initialized the cluster.
            clock = compute_clock(Clock(day=0), readings)
        transaction = await adjust_overlaps(self._context, view.clock, clock)
        is_written = clock != view.clock and await write_clock(
            self._context, view, clock, transaction
        )
        if is_written and (seconds := clock.utc_offset - view.clock.utc_offset):
            _logger.warning("wall_clocks_jumped", seconds=round(seconds, 1))
        self._known_clock = clock if is_written else view.clock
        return self._known_clock

    def _can_start_clock(self, readings: ClockReadings) -> bool:
        deadline = monotonic() + _FIRST_AGREEMENT_TIMEOUT_SECONDS
        self._agreement_deadline = min(self._agreement_deadline, deadline)
        has_timed_out = monotonic() >= self._agreement_deadline and any(readings.values())
        return has_timed_out or _has_agreeing_majority(readings)


def compute_clock(clock: Clock, readings: ClockReadings) -> Clock:
    """Return the clock record that follows from the members' clocks."""
    reachable = {name: reading for name, reading in readings.items() if reading is not None}
    if not reachable:
        return clock
    times = {name: find_node_time(clock, name, reading) for name, reading in reachable.items()}
    wall_times = [reading.wall_time for reading in reachable.values()]
    # An uptime falls behind while a virtual machine is suspended.
    lower_bound = get_earliest_time(clock) - TOLERANCE_SECONDS
    if current_times := [t for t in times.values() if t is not None and t >= lower_bound]:
        now = statistics.median_low(current_times)
    elif clock.boots:
        now = _find_time_after_reboot(clock, wall_times, len(readings) // 2 + 1)
        if not _has_measured_downtime(clock, readings):
            if clock.reboot_utc_offset is None:
                clock = replace(clock, shutdown_utc_time=clock.reached_time + clock.utc_offset)
            clock = replace(clock, reboot_utc_offset=clock.utc_offset)
    else:  # A new cluster has no budget that could be renewed, and must start near UTC.
        now = _find_time_after_reboot(clock, wall_times, len(wall_times) // 2 + 1)
        if max(wall_times) > now + TOLERANCE_SECONDS and not _has_agreeing_majority(readings):
            clock = replace(clock, reboot_utc_offset=clock.utc_offset)  # `now` may be too early.
    boots = {name: boot for name, boot in clock.boots.items() if name in readings}
    for name, time in times.items():
        if time is None or abs(time - now) > TOLERANCE_SECONDS:
            boots[name] = Boot(reachable[name].boot_id, now - reachable[name].uptime)
    if clock.reached_time and now >= clock.reached_time + _MINIMUM_OUTAGE_SECONDS:
        # Devices that have not returned from the previous outage continue their backoff.
        previous = clock.outage
        if previous and clock.reached_time < get_backoff_end(previous):
            recoveries = (*clock.recoveries, (previous[1], clock.reached_time))
            clock = replace(
                clock, outage=(previous[0], now), recoveries=recoveries[-_MAXIMUM_RECOVERY_COUNT:]
            )
        else:
            clock = replace(clock, outage=(clock.reached_time, now), recoveries=())
    if now >= clock.reached_time + _REACHED_TIME_INTERVAL_SECONDS:
        clock = replace(clock, reached_time=now)
    clock = advance_budget_day(replace(clock, boots=boots), now, wall_times, len(readings))
    if _has_correction_ended(clock, now, readings):
        return end_correction(clock, now)
    return clock


def _has_agreeing_majority(readings: ClockReadings) -> bool:
    times = sorted(reading.wall_time for reading in readings.values() if reading)
    spans = zip(times, times[len(readings) // 2 :], strict=False)
    return any(last - first <= TOLERANCE_SECONDS for first, last in spans)


def _has_measured_downtime(clock: Clock, readings: ClockReadings) -> bool:
    """Return whether a majority of the wall clocks advanced while their machines were off.

    A clock without a battery resumes at the time of its shutdown, or earlier.
    """
    boot_times = [reading.wall_time - reading.uptime for reading in readings.values() if reading]
    boot_time = _find_time_after_reboot(clock, boot_times, len(readings) // 2 + 1)
    return boot_time >= get_earliest_time(clock) + _MINIMUM_OUTAGE_SECONDS


def _has_correction_ended(clock: Clock, now: float, readings: ClockReadings) -> bool:
    """Return whether a majority agrees on a possible time, long after a reboot of all machines."""
    if clock.reboot_utc_offset is None or clock.utc_offset < clock.reboot_utc_offset:
        return False
    agreeing_count = sum(
        abs(reading.wall_time - now - clock.utc_offset) <= TOLERANCE_SECONDS
        for reading in readings.values()
        if reading and reading.uptime >= _CORRECTION_UPTIME_SECONDS
    )
    return agreeing_count > len(readings) // 2


def _find_time_after_reboot(clock: Clock, wall_times: list[float], required_count: int) -> float:
    """Count the downtime that `required_count` wall clocks confirm: no uptime can tell it."""
    earliest_time = get_earliest_time(clock)
    if len(wall_times) < required_count:
        return earliest_time
    wall_time = sorted(wall_times)[-required_count]
    # The reboot may or may not have corrected the clocks, and the shorter downtime cannot renew a
    # budget early.
    candidates = (wall_time, wall_time - clock.utc_offset)
    return min((time for time in candidates if time >= earliest_time), default=earliest_time)

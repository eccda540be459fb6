"""Reads the cluster time, which no step of a wall clock moves, and the bounds of the budget day."""

import functools
import time
from pathlib import Path
from typing import NamedTuple

from sparsefed.coordinator.fleet.records import Clock
from sparsefed.units import SECONDS_PER_DAY

_BOOT_ID_PATH = Path("/proc/sys/kernel/random/boot_id")
# The leader renews `Clock.reached_time` far more often. Beyond this, the day may be out of date.
_MAXIMUM_RECORD_AGE_SECONDS = 60.0


class ClockReading(NamedTuple):
    """The clocks of one machine."""

    boot_id: str
    uptime: float
    wall_time: float


def read_local_clocks() -> ClockReading:
    return ClockReading(_read_boot_id(), time.clock_gettime(time.CLOCK_BOOTTIME), time.time())


def find_node_time(clock: Clock, node_name: str, reading: ClockReading) -> float | None:
    """Return the cluster time of `reading`, or None if the leader has not registered its boot."""
    boot = clock.boots.get(node_name)
    return boot.time + reading.uptime if boot and boot.boot_id == reading.boot_id else None


def find_cluster_time(clock: Clock, node_name: str) -> float | None:
    """Return the cluster time, if this node knows it. A simulated one is the window's start."""
    if clock.window is not None:
        return clock.window.start
    now = find_node_time(clock, node_name, read_local_clocks())
    if now is None or abs(now - get_earliest_time(clock)) > _MAXIMUM_RECORD_AGE_SECONDS:
        return None
    return now


def get_earliest_time(clock: Clock) -> float:
    """Return a cluster time that has certainly been reached."""
    return max(clock.reached_time, get_day_start(clock))


def get_day_start(clock: Clock) -> float:
    return clock.day * SECONDS_PER_DAY + clock.day_offset


def get_day_end(clock: Clock) -> float:
    return get_day_start(clock) + clock.day_seconds


@functools.cache
def _read_boot_id() -> str:
    return _BOOT_ID_PATH.read_text("ascii").strip()

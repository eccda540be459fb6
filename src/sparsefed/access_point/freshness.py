"""Whether the newest telemetry row describes the present."""

import math
from dataclasses import dataclass

import numpy as np

from sparsefed.device.host import Host
from sparsefed.protocol.faults import DeviceFault
from sparsefed.samples.load_clock import MAXIMUM_ZONE_SECONDS
from sparsefed.samples.sampled_rows import EARLIEST_PLAUSIBLE_TIME
from sparsefed.telemetry.measurements import Telemetry, format_timestamp

_MINIMUM_TIMEOUT_SECONDS = 1800.0
_TIMEOUT_ROW_COUNT = 6


@dataclass(frozen=True)
class FreshnessFault:
    kind: DeviceFault
    message: str
    stops_training: bool = True


class FreshnessMonitor:
    """Compares the newest row that has a target with the clocks. The target is column 0."""

    def __init__(self, host: Host, has_past: bool) -> None:
        """Without `has_past`, the source starts empty, and has the timeout for its first row."""
        self._host = host
        self._target_time: float | None = None
        self._end_time = -math.inf
        self._arrival_uptime = -math.inf if has_past else host.get_uptime()
        self._is_growing = False
        self._timeout_seconds = _MINIMUM_TIMEOUT_SECONDS
        self._boot_time: float | None = None
        self._latest_boot_time = -math.inf

    def record_coordinator_time(self, unix_time: float) -> None:
        self._boot_time = unix_time - self._host.get_uptime()
        # A step back of the nodes' clocks must not put the whole fleet's rows into the future.
        self._latest_boot_time = max(self._latest_boot_time, self._boot_time)

    def record_telemetry(self, telemetry: Telemetry, is_starting: bool = False) -> None:
        """With `is_starting`, the rows can be of any age, so they show no growth of the source."""
        times = telemetry.timestamps[~np.isnan(telemetry.values[:, 0])]
        target_time = float(times[-1]) if len(times) else None
        if target_time != self._target_time:
            self._is_growing = self._target_time is not None and not is_starting
            self._target_time, self._arrival_uptime = target_time, self._host.get_uptime()
        self._end_time = telemetry.end_time
        self._timeout_seconds = max(
            _TIMEOUT_ROW_COUNT * telemetry.interval_seconds, _MINIMUM_TIMEOUT_SECONDS
        )

    def find_fault(self) -> FreshnessFault | None:
        target_time, uptime = self._target_time, self._host.get_uptime()
        if target_time is None:
            is_overdue = uptime - self._arrival_uptime > self._timeout_seconds
            return (
                FreshnessFault(DeviceFault.STALE, "no rows with a target") if is_overdue else None
            )
        message = f"the newest row with a target is dated {format_timestamp(target_time)}"
        if max(uptime - self._arrival_uptime, self._end_time - target_time) > self._timeout_seconds:
            return FreshnessFault(DeviceFault.STALE, message)
        now = self._host.get_wall_time() if self._boot_time is None else self._boot_time + uptime
        tolerance = MAXIMUM_ZONE_SECONDS + self._timeout_seconds
        # The device's own clock may be unset, so it proves only that a row is old.
        latest_time = self._latest_boot_time + uptime + tolerance
        is_ahead = self._boot_time is not None and target_time > latest_time
        if is_ahead or target_time < EARLIEST_PLAUSIBLE_TIME:
            return FreshnessFault(DeviceFault.WRONG_DATES, message)
        if target_time < now - (tolerance if self._is_growing else self._timeout_seconds):
            # A recording is valid training data, until it has had no new row for the timeout.
            kind = DeviceFault.WRONG_DATES if self._is_growing else DeviceFault.STALE
            return FreshnessFault(kind, message, stops_training=False)
        return None

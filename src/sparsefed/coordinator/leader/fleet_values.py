"""Publishes what gateways need from the devices' reports: the alarm curve and the row interval."""

import time

from msgspec.structs import replace

from sparsefed.coordinator.devices.totals.scanner import FleetScanner
from sparsefed.coordinator.state.context import CoordinatorContext
from sparsefed.coordinator.state.control import write_observations
from sparsefed.coordinator.state.view import ClusterView

# Of the logarithm of a rate. Each write makes concurrent transactions on the record repeat.
_TOLERANCE = 0.03
# In a pilot, each new device can move the median, and a scan takes under a millisecond.
_PILOT_SIZE, _PILOT_SCAN_SECONDS = 32, 5.0


async def update_fleet_values(
    context: CoordinatorContext, view: ClusterView, fleet: FleetScanner
) -> bool:
    """Return True if the control record in `view` is out of date, and must be read again."""
    age_seconds = time.monotonic() - fleet.end_time
    if (
        age_seconds > _PILOT_SCAN_SECONDS
        and sum(view.control.device_counts.values()) <= _PILOT_SIZE
    ):
        await fleet.scan(view)
    if (scan := fleet.latest) is None:
        return False
    alarm_sums = await fleet.read_alarm_sums(scan)
    curve, stored = alarm_sums.compute_curve(), view.control.alarm_curve
    pairs = zip(curve, stored, strict=True)
    if len(curve) == len(stored) and all(abs(new - old) < _TOLERANCE for new, old in pairs):
        curve = stored
    control = replace(
        view.control,
        alarm_curve=curve,
        alarm_limit=alarm_sums.device_limit,
        interval_seconds=scan.median_interval_seconds or view.control.interval_seconds,
    )
    if control == view.control:
        return False
    await write_observations(context, view, control)
    return True

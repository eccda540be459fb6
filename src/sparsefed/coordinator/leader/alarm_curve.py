"""Publishes the curve from which gateways compute the fleet's surge threshold."""

from msgspec.structs import replace

from sparsefed.coordinator.fleet.summary import FleetScan
from sparsefed.coordinator.state.context import CoordinatorContext
from sparsefed.coordinator.state.records import CONTROL_KEY, encode_value
from sparsefed.coordinator.state.view import ClusterView

# Of the logarithm of a rate. Each write makes concurrent transactions on the record repeat.
_TOLERANCE = 0.03


async def update_alarm_curve(
    context: CoordinatorContext, view: ClusterView, scan: FleetScan | None
) -> bool:
    """Return True if the control record in `view` is out of date, and must be read again."""
    if scan is None:
        return False
    curve, stored = scan.alarm_sums.compute_curve(), view.control.alarm_curve
    pairs = zip(curve, stored, strict=True)
    if len(curve) == len(stored) and all(abs(new - old) < _TOLERANCE for new, old in pairs):
        return False
    puts = {CONTROL_KEY: encode_value(replace(view.control, alarm_curve=curve))}
    await context.metadata.transact(view.get_comparisons(CONTROL_KEY), puts)
    return True

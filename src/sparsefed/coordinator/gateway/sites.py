"""How a site's own settings change the selection of its devices."""

from sparsefed.coordinator.devices.records import DeviceRecord
from sparsefed.coordinator.gateway.decision import RequestContext
from sparsefed.protocol.messages import Reason
from sparsefed.units import SECONDS_PER_DAY


def find_pause(context: RequestContext, record: DeviceRecord) -> Reason:
    """Return whether the whole fleet or the site of `record` is paused, as a reason."""
    if context.view.control.settings.paused:
        return Reason.PAUSED
    site = context.view.sites.get(record.enrollment.site)
    return Reason.SITE_PAUSED if site and site.paused else Reason.NONE


def find_site_exclusion(context: RequestContext, record: DeviceRecord) -> Reason:
    if reason := find_pause(context, record):
        return reason
    if (site := context.view.sites.get(record.enrollment.site)) is None:
        return Reason.NONE
    is_within_hours = site.is_within_hours(context.view.convert_to_utc(context.time))
    return Reason.NONE if is_within_hours else Reason.OUTSIDE_TRAINING_HOURS


def compute_gap_seconds(context: RequestContext, record: DeviceRecord) -> float:
    """Return the shortest time until the device's next slot. A smaller budget skips slots."""
    period_seconds = context.view.schedule.get_period_seconds(record.enrollment.tier)
    return _compute_interval_seconds(context, record) - period_seconds / 2


def move_into_training_hours(
    context: RequestContext, record: DeviceRecord, first_slot: int, regular_slot: int
) -> int:
    """Return `regular_slot`, or one nearby in training hours that regular slots could all miss."""
    view, schedule = context.view, context.view.schedule
    if (site := view.sites.get(record.enrollment.site)) is None:
        return regular_slot
    window = site.find_training_window(view.convert_to_utc(schedule.get_slot_start(first_slot)))
    start, end = (time - view.clock.utc_offset for time in window)
    regular_time = schedule.get_check_in_time(regular_slot, record.enrollment.rank)
    if (
        end - start >= _compute_interval_seconds(context, record)
        or start <= regular_time < end
        or start > regular_time + compute_gap_seconds(context, record)
    ):
        return regular_slot
    slots = range(max(schedule.get_first_slot_from(start), first_slot), schedule.get_slot(end))
    return slots[record.enrollment.rank % len(slots)] if slots else slots.start


def _compute_interval_seconds(context: RequestContext, record: DeviceRecord) -> float:
    period_seconds = context.view.schedule.get_period_seconds(record.enrollment.tier)
    # Unused bytes do not carry over, so more than a day would save nothing.
    return max(period_seconds, min(period_seconds / context.view.budget_share, SECONDS_PER_DAY))

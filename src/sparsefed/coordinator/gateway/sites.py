"""How a site's own settings change the selection of its devices."""

from sparsefed.budget.costs import CONTACT_OVERHEAD_BYTES, compute_scheduled_bytes
from sparsefed.coordinator.devices.records import DeviceRecord
from sparsefed.coordinator.gateway.decision import ROLLBACK_SECONDS, RequestContext
from sparsefed.protocol.messages import Reason
from sparsefed.units import SECONDS_PER_DAY

_CONTACT_SECONDS = 60.0  # For the download itself.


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
    if _leaves_regular_slots(context, record):
        return ROLLBACK_SECONDS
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


def has_bounded_interval(context: RequestContext, record: DeviceRecord) -> bool:
    """Return whether the device can skip slots, and may do so only for `ROLLBACK_SECONDS`."""
    view, plan = context.view, context.view.control.plan
    site = view.sites.get(record.enrollment.site)
    has_hours = site is not None and site.training_hours is not None
    period_seconds = view.schedule.get_period_seconds(record.enrollment.tier)
    if period_seconds >= ROLLBACK_SECONDS + plan.round_seconds:
        return False
    if not has_hours and view.budget_share >= 1:
        # Only the gap after a contact that makes up for a missed one skips a slot.
        longest_seconds = compute_gap_seconds(context, record) + period_seconds + plan.round_seconds
        return plan.contacts_per_turn == 1 and longest_seconds > ROLLBACK_SECONDS
    if period_seconds / view.budget_share < ROLLBACK_SECONDS or view.budget_share >= 1:
        return True
    # Training hours can add a contact.
    daily_bytes = SECONDS_PER_DAY / ROLLBACK_SECONDS * context.narrow_turn_bytes
    daily_bytes += has_hours * CONTACT_OVERHEAD_BYTES
    return daily_bytes <= compute_scheduled_bytes(plan.share_bytes)


def limit_interval(
    context: RequestContext, record: DeviceRecord, first_slot: int, slot: int, is_turn: bool
) -> int:
    """Return `slot`, or an earlier one from `first_slot` on that is within `ROLLBACK_SECONDS`."""
    schedule, tier, rank = context.view.schedule, record.enrollment.tier, record.enrollment.rank
    last_slot = schedule.get_slot(last_time := context.time + ROLLBACK_SECONDS - _CONTACT_SECONDS)
    last_slot -= schedule.get_check_in_time(last_slot, rank, not is_turn) > last_time
    if not first_slot <= last_slot < slot:
        return slot
    if context.view.budget_share < 1:
        return last_slot
    regular_slot = schedule.find_next_contact(tier, rank, first_slot).slot
    while (later := schedule.find_next_contact(tier, rank, regular_slot + 1).slot) <= last_slot:
        regular_slot = later
    return min(regular_slot, slot)


def _leaves_regular_slots(context: RequestContext, record: DeviceRecord) -> bool:
    """A smaller budget may not pay for the last regular slot within `ROLLBACK_SECONDS`."""
    share = context.view.budget_share
    period_seconds = context.view.schedule.get_period_seconds(record.enrollment.tier)
    is_too_long = period_seconds / share + period_seconds / 2 > ROLLBACK_SECONDS
    return share < 1 and is_too_long and has_bounded_interval(context, record)


def _compute_interval_seconds(context: RequestContext, record: DeviceRecord) -> float:
    if _leaves_regular_slots(context, record):
        return ROLLBACK_SECONDS
    period_seconds = context.view.schedule.get_period_seconds(record.enrollment.tier)
    # Unused bytes do not carry over, so more than a day would save nothing.
    return max(period_seconds, min(period_seconds / context.view.budget_share, SECONDS_PER_DAY))

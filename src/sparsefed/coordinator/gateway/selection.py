"""Decides whether a device that checks in trains now, and when it is due next.

Each contact books the next one, as a turn or as a download only. A booking outlasts a change of the
schedule. A turn expires after a few rounds, so returning devices cannot inflate a cohort.
A plan that was reduced to a few participants schedules all of those at once, so they form groups.
"""

import math

from sparsefed.budget.planner import MAXIMUM_COHORT_SIZE, SYNCHRONIZATION_SECONDS
from sparsefed.coordinator.devices.records import DeviceRecord
from sparsefed.coordinator.gateway import privacy
from sparsefed.coordinator.gateway.decision import ROLLBACK_SECONDS, RequestContext
from sparsefed.coordinator.gateway.quarantine import (
    allow_probe,
    count_turn,
    is_excluded,
    is_extra_probe_due,
)
from sparsefed.coordinator.gateway.sites import (
    compute_gap_seconds,
    find_site_exclusion,
    has_bounded_interval,
    limit_interval,
    move_into_training_hours,
)
from sparsefed.protocol.messages import Assignment, CheckIn, Reason

# A late device waits for the next round if less than the smaller of these is left of this one.
_MINIMUM_ROUND_SHARE = 0.5
_MINIMUM_ROUND_SECONDS = 180
# While a version is late, a device asks again about ten times at most, for 2% of this budget.
_MINIMUM_RETRY_DAILY_BYTES = 1_000_000
_RETRY_SECONDS = 1.0
_RETRY_GROWTH = 0.3
# More would slow down the new leader's replay, and overload the gateways once it has published.
_RETRIES_PER_SECOND = 1000
# A device that has waited for a late version needs only this share of the usual time.
_RETRY_TIME_SHARE = 0.4
# The first devices of a tier train at their first contact, so a new cluster starts at once.
_IMMEDIATE_RANK_COUNT = 4
# A gap is at least half a period. A turn follows a gap, a period, a round and a move by a gap.
_MAXIMUM_BOOKED_GAP_COUNT = 6
# A busy device delays its check-in by two rounds, and may then need a retry.
_TURN_ROUND_COUNT = 3
# The rest is for devices that have returned earlier, and follow the reduced plan until it changes.
_RETURNING_COHORT_SHARE = 0.5


def is_due(context: RequestContext, record: DeviceRecord) -> bool:
    """Return whether the device's slot has come, for a turn or for a download."""
    if record.progress.selected_version is not None:
        return True
    if record.progress.due_time is not None:
        return context.time >= record.progress.due_time
    schedule = context.view.schedule
    is_scheduled = schedule.is_scheduled(
        record.enrollment.tier, record.enrollment.rank, schedule.get_slot(context.time)
    )
    return is_scheduled or record.enrollment.rank < _IMMEDIATE_RANK_COUNT


def _has_turn(context: RequestContext, record: DeviceRecord) -> bool:
    """Return whether the contact of a device that is due may include training."""
    progress, schedule = record.progress, context.view.schedule
    if _find_return_group(context, record)[0]:
        return False
    is_booked = progress.selected_version is not None or not progress.is_download_only
    is_booked |= schedule.plan.contacts_per_turn == 1  # The plan has changed since the booking.
    if is_booked and not _is_turn_expired(context, record):
        return True
    slot = schedule.get_slot(context.time)
    return schedule.is_scheduled(record.enrollment.tier, record.enrollment.rank, slot)


def _is_turn_expired(context: RequestContext, record: DeviceRecord) -> bool:
    """A fleet that fits into one cohort needs every update, so its turns never expire."""
    control, plan, progress = context.view.control, context.view.control.plan, record.progress
    device_count = sum(tier.device_count for tier in plan.tiers.values())
    if control.participant_counts is not None:
        device_count = sum(control.device_counts.values())
    if (contact := progress.contact) is None or device_count <= MAXIMUM_COHORT_SIZE:
        return False
    start_time = contact.next_check_in if progress.selected_version is None else contact.time
    round_seconds = max(contact.round_seconds, plan.round_seconds)
    return context.time > start_time + _TURN_ROUND_COUNT * round_seconds


def _find_return_group(context: RequestContext, record: DeviceRecord) -> tuple[int, int]:
    """Return the periods until the group of a new or overdue device trains, and the group count.

    The ranks of all enrolled devices wrap around the rings of a reduced plan. Each period is for
    one group of laps, so the cohort stays bounded if all return before the leader counts them.
    """
    control, plan = context.view.control, context.view.control.plan
    if control.participant_counts is None:
        return 0, 1
    tiers = plan.tiers
    size = sum(count / tiers[tier].period_slots for tier, count in control.device_counts.items())
    limit = max(MAXIMUM_COHORT_SIZE, math.ceil(plan.cohort_size))
    if size <= limit or not (record.progress.contact is None or _is_turn_expired(context, record)):
        return 0, 1
    group_count = math.ceil(size / (_RETURNING_COHORT_SHARE * limit))
    tier_plan = tiers[record.enrollment.tier]
    lap = record.enrollment.rank // max(tier_plan.device_count, 1)
    period_index = math.floor(context.view.schedule.get_slot(context.time) / tier_plan.period_slots)
    return (lap - period_index) % group_count, group_count


def _count_skipped_slots(context: RequestContext, record: DeviceRecord) -> int:
    """Return the slots after the current one that precede the next period of the device's group."""
    period_count, group_count = _find_return_group(context, record)
    period_slots = context.view.control.plan.tiers[record.enrollment.tier].period_slots
    return math.floor((period_count - 1) % group_count * period_slots)


def find_exclusion(context: RequestContext, record: DeviceRecord, check_in: CheckIn) -> Reason:
    """Return why the device does not train in this round, apart from its budget."""
    view = context.view
    if not is_due(context, record) or is_excluded(record, context.time):
        return Reason.NOT_SELECTED
    if view.control.settings.paused:
        return Reason.PAUSED
    if reason := privacy.find_exclusion(context, record, check_in):
        return reason
    if reason := find_site_exclusion(context, record):
        return reason
    if not check_in.can_train:
        return Reason.CANNOT_TRAIN
    # The reasons above come first, because the leader counts participants by the last one.
    if not _has_turn(context, record):
        return Reason.NOT_SELECTED
    if record.progress.acknowledged_version == view.head.version:
        return Reason.ROUND_CLOSING if context.is_version_closing else Reason.ALREADY_CONTRIBUTED
    contact, get_slot = record.progress.contact, view.schedule.get_slot
    is_retry = contact and get_slot(contact.time) == get_slot(contact.next_check_in) == get_slot(
        context.time
    )
    if view.head.sealed or context.time > _get_last_assignment_time(context, bool(is_retry)):
        return Reason.ROUND_CLOSING
    return Reason.NONE


def find_retry_time(context: RequestContext) -> float | None:
    """Return when a device that has found the version closing may still train in this round."""
    view = context.view
    is_affordable = view.control.plan.daily_bytes >= _MINIMUM_RETRY_DAILY_BYTES
    if not context.is_version_closing or not is_affordable:
        return None
    slot_start = view.schedule.get_slot_start(view.schedule.get_slot(context.time))
    seconds = _RETRY_SECONDS + _RETRY_GROWTH * (context.time - slot_start)
    retry_time = context.time + max(seconds, view.control.plan.cohort_size / _RETRIES_PER_SECOND)
    return retry_time if retry_time < _get_last_assignment_time(context, True) else None


def _get_last_assignment_time(context: RequestContext, is_retry: bool) -> float:
    round_seconds = context.view.control.plan.round_seconds
    required_seconds = min(_MINIMUM_ROUND_SHARE * round_seconds, _MINIMUM_ROUND_SECONDS)
    required_seconds *= _RETRY_TIME_SHARE if is_retry else 1
    return context.view.schedule.get_deadline(context.time) - required_seconds


def find_backoff_time(context: RequestContext, record: DeviceRecord, exclusion: Reason) -> float:
    """Return the earliest next contact. A device that is excluded twice leaves the fast pace."""
    period_seconds = context.view.control.plan.tiers[record.enrollment.tier].later_period_seconds
    # A device that shares nothing needs the versions of that pace as soon as the others.
    if period_seconds is None or exclusion in (
        Reason.NONE,
        Reason.NOT_SELECTED,
        Reason.NOT_SHARING,
    ):
        return 0.0
    is_repeated = (
        record.progress.contact is not None and record.progress.contact.reason == exclusion
    )
    return context.time + period_seconds if is_repeated else 0.0


def advance_due_time(
    context: RequestContext, record: DeviceRecord, earliest_time: float = 0.0
) -> DeviceRecord:
    """Make the device due in its next regular slot that does not start before `earliest_time`."""
    schedule = context.view.schedule
    was_due = is_due(context, record)
    had_turn = was_due and _has_turn(context, record)
    if had_turn and record.progress.selected_version is None:
        record = count_turn(record)
    # With contacts that only download, a skipped slot would exceed the bound on their interval.
    has_gap = had_turn and schedule.plan.contacts_per_turn == 1
    has_gap |= was_due and context.view.budget_share < 1
    current_slot, gap_seconds = schedule.get_slot(context.time), 0.0
    if has_gap and not _is_joining_new_schedule(context, record):
        # A device that made up for a missed slot skips a regular one that follows too closely.
        gap_seconds = compute_gap_seconds(context, record)
    elif record.progress.due_time is not None:
        earliest_time = max(earliest_time, record.progress.due_time)
    earliest_slot = max(current_slot + 1, schedule.get_first_slot_from(earliest_time))
    # A group whose turn is later than this gets a download first, and so learns of a rollback.
    # Its contact follows the skipped slots by up to a period.
    spare_seconds = SYNCHRONIZATION_SECONDS - schedule.get_period_seconds(record.enrollment.tier)
    limit_seconds = min(ROLLBACK_SECONDS / 2, spare_seconds)
    slot_limit = max(math.ceil(limit_seconds / schedule.plan.round_seconds), 1)
    is_postponed, skipped_count = divmod(_count_skipped_slots(context, record), slot_limit)
    earliest_slot = max(earliest_slot, current_slot + 1 + skipped_count)
    gap_end = schedule.get_slot_start(current_slot) + gap_seconds
    first_slot = max(earliest_slot, schedule.get_first_slot_from(gap_end))
    tier, rank = record.enrollment.tier, record.enrollment.rank
    slot, is_turn = schedule.find_next_contact(tier, rank, first_slot)
    is_turn &= not is_postponed
    if not is_turn and is_extra_probe_due(record, schedule.get_slot_start(slot)):
        record, is_turn = allow_probe(record), True
    is_bounded = has_bounded_interval(context, record)
    can_move = schedule.plan.contacts_per_turn == 1 or context.view.budget_share < 1
    exclusion = find_site_exclusion(context, record)
    if is_bounded and can_move and had_turn and exclusion is Reason.OUTSIDE_TRAINING_HOURS:
        # `limit_interval` may have put this turn shortly before the training hours.
        moved_slot = move_into_training_hours(context, record, earliest_slot, slot)
        slot, is_turn = moved_slot, is_turn or moved_slot != slot
    elif is_turn and can_move:
        slot = move_into_training_hours(context, record, first_slot, slot)
    elif is_turn and (not had_turn or exclusion):
        # The training hours get one turn, which must not delay the regular download.
        slot = min(slot, move_into_training_hours(context, record, first_slot, slot))
    if is_bounded:
        slot = limit_interval(context, record, earliest_slot, slot, is_turn)
    return record.replace_progress(
        due_time=schedule.get_slot_start(slot), selected_version=None, is_download_only=not is_turn
    )


def rebook_turn(context: RequestContext, record: DeviceRecord) -> DeviceRecord:
    """Move a turn that was booked with a longer period to when the current one would give it."""
    contact, due_time = record.progress.contact, record.progress.due_time
    if due_time is None or contact is None or context.time >= due_time:
        return record
    plan, gap_seconds = context.view.control.plan, compute_gap_seconds(context, record)
    # The contact has no period. Only a deferral to the next day and a backoff book this far ahead.
    has_shorter_period = (
        contact.time + _MAXIMUM_BOOKED_GAP_COUNT * gap_seconds < due_time < context.day_end
        and plan.tiers[record.enrollment.tier].later_period_seconds is None
    )
    if not has_shorter_period and contact.round_seconds <= round(context.get_retry_seconds(record)):
        return record
    return record.replace_progress(due_time=min(due_time, contact.time + gap_seconds))


def cancel_deferral(context: RequestContext, record: DeviceRecord) -> DeviceRecord:
    """Make the device due no later than a regular contact at this time would."""
    if record.progress.due_time is None or record.progress.due_time < context.day_end:
        return record
    regular_time = advance_due_time(
        context, record.replace_progress(due_time=context.time)
    ).progress.due_time
    assert regular_time is not None
    return record.replace_progress(due_time=min(record.progress.due_time, regular_time))


def _is_joining_new_schedule(context: RequestContext, record: DeviceRecord) -> bool:
    """If all such devices skipped a slot, the rounds would lack a quorum for half a period."""
    view, contact = context.view, record.progress.contact
    if contact is None or contact.time >= view.schedule.origin or view.budget_share < 1:
        return False
    return context.time < contact.next_check_in + view.control.plan.round_seconds


def create_assignment(context: RequestContext, shell_count: int) -> Assignment:
    plan = context.view.control.plan
    shell_count = min(shell_count, plan.count_trained_shells(context.view.head.model_age))
    shell = plan.shells[shell_count - 1]
    return Assignment(
        shell_count=shell_count,
        deadline=context.view.convert_to_utc(context.view.schedule.get_deadline(context.time)),
        step_count=plan.recipe.step_count,
        learning_rate=plan.recipe.learning_rate,
        compression=plan.recipe.compression,
        nonzero_count=shell.nonzero_count,
        norm_bound=shell.norm_bound,
        upload_bytes=shell.upload_bytes,
        input_noise_percent=round(100 * plan.input_noise),
    )

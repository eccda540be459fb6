"""Decides when a round ends, and whether it commits or aborts."""

import dataclasses

import structlog

from sparsefed.coordinator.leader.publisher import Publisher
from sparsefed.coordinator.leader.round_events import RoundEvent
from sparsefed.coordinator.models import head_transitions
from sparsefed.coordinator.models.records import Head
from sparsefed.coordinator.models.segments import Segments, count_updates
from sparsefed.coordinator.state.context import CoordinatorContext
from sparsefed.coordinator.state.view import ClusterView, write_head

_TOLERATED_SEAL_DELAY_SECONDS = 1.0

_logger = structlog.get_logger()


def decide_round(
    view: ClusterView, segments: Segments, now: float, can_seal_early: bool = True
) -> Head:
    """Return the head that should replace the open `view.head` at the time `now`."""
    head, schedule, quorum = view.head, view.schedule, view.control.plan.quorum
    slot = schedule.get_slot(now)
    deadline, next_deadline = schedule.get_slot_start(slot + 1), schedule.get_slot_start(slot + 2)
    if head.deadline is None or head.deadline > next_deadline:
        return head_transitions.set_deadline(head, deadline)  # A new cluster, or shorter rounds.
    is_active = not view.control.settings.paused and any(view.control.device_counts.values())
    has_quorum = is_active and count_updates(segments) >= max(quorum, 1)
    if now >= head.deadline:
        if has_quorum and _is_next_cohort_training(view, segments, now):
            return head_transitions.set_deadline(head, deadline)
        if has_quorum:
            return head_transitions.seal_round(head, deadline, quorum)
        # With local privacy, a version normally collects its updates over many rounds.
        if is_active and view.control.plan.privacy is None:
            return head_transitions.abort_round(head, deadline)
        return head_transitions.set_deadline(head, deadline)
    if can_seal_early and has_quorum and _is_cohort_complete(view, segments, slot):
        return head_transitions.seal_round(head, next_deadline, quorum)
    return head


async def advance_round(
    context: CoordinatorContext,
    publisher: Publisher,
    view: ClusterView,
    now: float,
    can_seal_early: bool = True,
) -> bool:
    """Take the next step of the round. Return False if nothing is left to do at the time `now`."""
    if view.head.sealed:
        await publisher.roll_forward(dataclasses.replace(view, time=now))
        return True
    segments = await publisher.read_segments(view.head.version)
    head = decide_round(view, segments, now, can_seal_early)
    # A new leader replays before it seals, because no device gets an assignment after the seal.
    if head == view.head or (head.sealed and not publisher.is_prepared(head.version)):
        await publisher.prepare_version(head.version, segments)
        return head.sealed
    if head.sealed:  # The last segments are added while the seal commits and is confirmed.
        await publisher.prepare_version(head.version, segments, is_sealing=True)
    await write_round(context, view, head, segments, now)
    return True


async def write_round(
    context: CoordinatorContext, view: ClusterView, head: Head, segments: Segments, now: float
) -> bool:
    """Store the result of `decide_round`. Return False if `view` is out of date."""
    if not await write_head(context, view, head):
        return False
    fields = {"version": head.version, "update_count": count_updates(segments)}
    if head.sealed:
        _logger.info(RoundEvent.SEALED, is_early=now < (view.head.deadline or now), **fields)
    elif head.aborted_count > view.head.aborted_count:
        _logger.info(RoundEvent.ABORTED, quorum=view.control.plan.quorum, **fields)
    return True


def _is_next_cohort_training(view: ClusterView, segments: Segments, now: float) -> bool:
    """Return whether a late seal would refuse many updates. True for one round of a version."""
    schedule = view.schedule
    slot = schedule.get_slot(now)
    is_late = now > schedule.get_check_in_time(slot, rank=0) + _TOLERATED_SEAL_DELAY_SECONDS
    # The devices of overlapping cohorts have contributed, so they wait for the next version.
    device_count = sum(tier.device_count for tier in schedule.plan.tiers.values())
    is_disjoint = schedule.count_cohort(slot - 1) + schedule.count_cohort(slot) <= device_count
    slots = {update.scheduled_slot for segment in segments.values() for update in segment.updates}
    return is_late and is_disjoint and slots - {None, slot} == {slot - 1}


def _is_cohort_complete(view: ClusterView, segments: Segments, slot: int) -> bool:
    # In a ring that is smaller than its tier, ranks share positions, so the cohort is unknown.
    control = view.control
    if any(control.plan.tiers[t].device_count != n for t, n in control.device_counts.items()):
        return False
    updates = (update for segment in segments.values() for update in segment.updates)
    scheduled_count = sum(update.scheduled_slot == slot for update in updates)
    return scheduled_count >= view.schedule.count_cohort(slot)

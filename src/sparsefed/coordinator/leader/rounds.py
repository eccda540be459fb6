"""Decides when a round ends, and whether it commits or aborts."""

import dataclasses

import structlog
from msgspec.structs import replace

from sparsefed.coordinator.leader.publisher import Publisher
from sparsefed.coordinator.state.context import CoordinatorContext
from sparsefed.coordinator.state.records import Head
from sparsefed.coordinator.state.segments import Segments, count_updates
from sparsefed.coordinator.state.view import ClusterView, write_head

_logger = structlog.get_logger()


def decide_round(view: ClusterView, segments: Segments, now: float) -> Head:
    """Return the head that should replace the open `view.head` at the time `now`."""
    head, schedule, quorum = view.head, view.schedule, view.control.plan.quorum
    slot = schedule.get_slot(now)
    deadline, next_deadline = schedule.get_slot_start(slot + 1), schedule.get_slot_start(slot + 2)
    if head.deadline is None or head.deadline > next_deadline:
        return replace(head, deadline=deadline)  # A new cluster, or rounds were shortened.
    is_active = not view.control.settings.paused and any(view.control.device_counts.values())
    has_quorum = is_active and count_updates(segments) >= max(quorum, 1)
    if now >= head.deadline:
        if has_quorum:
            return replace(head, sealed=True, sealed_quorum=quorum, deadline=deadline)
        # An abort discards nothing: the staged updates count toward the next round's quorum.
        return replace(head, deadline=deadline, aborted_count=head.aborted_count + is_active)
    # Simulated devices of one window do not act in the order of their times, so only the real
    # clock can tell that nobody is still working.
    is_real = view.clock.window is None
    if is_real and has_quorum and _count_scheduled(segments, slot) >= schedule.count_cohort(slot):
        return replace(head, sealed=True, sealed_quorum=quorum, deadline=next_deadline)
    return head


async def advance_round(
    context: CoordinatorContext, publisher: Publisher, view: ClusterView, now: float
) -> bool:
    """Take the next step of the round. Return False if nothing is left to do at the time `now`."""
    if view.head.sealed:
        await publisher.roll_forward(dataclasses.replace(view, time=now))
        return True
    segments = await publisher.read_segments(view.head.version)
    head = decide_round(view, segments, now)
    if head == view.head:
        await publisher.prepare_version(head.version, segments)
        return False
    if await write_head(context, view, head):
        fields = {"version": head.version, "update_count": count_updates(segments)}
        if head.sealed:
            _logger.info("round_sealed", **fields)
        elif head.aborted_count > view.head.aborted_count:
            _logger.info("round_aborted", quorum=view.control.plan.quorum, **fields)
    return True


def _count_scheduled(segments: Segments, slot: int) -> int:
    updates = (update for segment in segments.values() for update in segment.updates)
    return sum(update.scheduled_slot == slot for update in updates)

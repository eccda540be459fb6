"""The standby: a second node that holds the master weights, and publishes an overdue version.

The leader names it in the lease. It applies each published version, and otherwise only waits for
the head to change. If a seal or a publication is much later than usual, it does that work too,
without the lease. Both are compare-and-swap transactions, so a wrong guess costs only CPU time.
A version therefore never waits for the lease to expire, and a slow leader need not lose it.
Everything else, such as an abort or a rollback, is left to the leader. See journal/standby.md.
"""

import asyncio
import statistics
from collections import deque
from time import monotonic

import structlog

from sparsefed.budget.participation import compute_required_count
from sparsefed.coordinator.leader.lease import LeaderLease
from sparsefed.coordinator.leader.publisher import STEP_ERRORS, Publisher
from sparsefed.coordinator.leader.rounds import advance_round, decide_round, write_round
from sparsefed.coordinator.models.segments import count_updates
from sparsefed.coordinator.state.context import CoordinatorContext
from sparsefed.coordinator.state.view import ClusterView, read_view
from sparsefed.storage.watches import Watch, watch_keys

_POLL_SECONDS = 5.0
_RETRY_SECONDS = 1.0
# With the list of segments from this long before the deadline, a merge overlaps etcd's election.
_SEGMENT_LEAD_SECONDS = 1.5
# The leader stores its sum just after the publication.
_FOLLOW_DELAY_SECONDS, _FOLLOW_DELAY_SHARE = 1.0, 0.125
_SLACK_SECONDS, _SLACK_FACTOR = 0.3, 1.5
_MAXIMUM_TIMEOUT_SECONDS = 3.0
# The merge starts in the background after this share of a timeout, which is above the usual delay.
_MERGE_TIMEOUT_SHARE = 2 / 3
_FIRST_SEAL_SECONDS, _FIRST_PUBLICATION_SECONDS = 0.1, 0.5
_DELAY_COUNT = 3

_logger = structlog.get_logger()


class _StepDelays:
    """The recent times from a round's deadline until one of the leader's steps."""

    def __init__(self, first_seconds: float) -> None:
        self._seconds = deque([first_seconds], _DELAY_COUNT)

    def add_delay(self, seconds: float) -> None:
        if seconds >= 0:  # An early seal says nothing about a deadline.
            self._seconds.append(seconds)

    def compute_timeout_seconds(self) -> float:
        seconds = _SLACK_SECONDS + _SLACK_FACTOR * statistics.median(self._seconds)
        return min(seconds, _MAXIMUM_TIMEOUT_SECONDS)


class Standby:
    """Runs on every node without the lease, and is idle unless the lease names this node."""

    def __init__(self, context: CoordinatorContext, lease: LeaderLease) -> None:
        self._context = context
        self._lease = lease
        self._publisher: Publisher | None = None
        self._watch = Watch()
        self._is_stopped = False
        self._seal_delays = _StepDelays(_FIRST_SEAL_SECONDS)
        self._publication_delays = _StepDelays(_FIRST_PUBLICATION_SECONDS)

    async def run(self) -> Publisher:
        """Return the publisher after `stop`. A cancelled step would leave its sum inconsistent."""
        async with watch_keys(self._context.metadata, [self._context.model.head.key]) as watch:
            self._watch = watch
            while not self._is_stopped:
                if self._lease.standby_name != self._context.node_name:
                    self._publisher = None
                    await self._wait_for_change(_RETRY_SECONDS)
                    continue
                self._publisher = self._publisher or Publisher(self._context)
                try:
                    await self._follow_leader(self._publisher)
                except STEP_ERRORS as error:
                    _logger.warning("standby_step_failed", error=str(error))
                    await self._wait_for_change(_RETRY_SECONDS)
        return self._publisher or Publisher(self._context)

    def stop(self) -> None:
        self._is_stopped = True
        self._watch.record_change(0)

    async def _follow_leader(self, publisher: Publisher) -> None:
        view = await read_view(self._context)
        head, round_seconds = view.head, view.control.plan.round_seconds
        if not publisher.is_prepared(head.version):
            await asyncio.sleep(min(_FOLLOW_DELAY_SECONDS, _FOLLOW_DELAY_SHARE * round_seconds))
            await publisher.follow_version(head.version, self._lease.holder_name)
            return
        if head.deadline is None or head.rollback or not view.has_exact_time:
            await self._wait_for_change(_POLL_SECONDS)
            return
        # A sealed head already has the next round's deadline.
        remaining_seconds = head.deadline - head.sealed * round_seconds - view.time
        deadline = monotonic() + remaining_seconds
        if not head.sealed:
            if remaining_seconds > 2 * _SEGMENT_LEAD_SECONDS:
                await self._wait_for_change(remaining_seconds - _SEGMENT_LEAD_SECONDS)
                return
            await publisher.read_segments(head.version)
        delays = self._publication_delays if head.sealed else self._seal_delays
        timeout_seconds = delays.compute_timeout_seconds()
        for share in (_MERGE_TIMEOUT_SHARE, 1):
            if await self._wait_for_change(deadline + share * timeout_seconds - monotonic()):
                delays.add_delay(monotonic() - deadline)
                return
            await publisher.prepare_version(head.version, publisher.get_segments(head.version))
        delays.add_delay(timeout_seconds)
        if not await self._finish_round(publisher, view):
            await self._wait_for_change(_POLL_SECONDS)

    async def _finish_round(self, publisher: Publisher, overdue_view: ClusterView) -> bool:
        """Seal and publish, unless the leader has changed the head. Return False if it must."""
        view = await read_view(self._context)
        if view.revisions.head != overdue_view.revisions.head:
            return True
        if not view.head.sealed:
            segments = await publisher.read_segments(view.head.version)
            head = decide_round(view, segments, view.time)
            if not head.sealed or _may_lack_devices(view, count_updates(segments)):
                return False
            if not await write_round(self._context, view, head, segments, view.time):
                return True
            view = await read_view(self._context)
        if view.head.sealed and view.head.version == overdue_view.head.version:
            _logger.info("version_overdue", version=view.head.version + 1)
            await advance_round(self._context, publisher, view, view.time)
        return True

    async def _wait_for_change(self, timeout_seconds: float) -> bool:
        return self._is_stopped or await self._watch.wait_for_change(timeout_seconds)


def _may_lack_devices(view: ClusterView, update_count: int) -> bool:
    """Return whether the leader might raise the quorum first, because most devices are absent."""
    control = view.control
    required_count: float = compute_required_count(control.participation_peak, view.time)
    if control.participant_counts is None:  # The cohort is drawn from all devices.
        required_count = min(required_count, control.plan.cohort_size / 2)
    return control.settings.quorum is None and update_count < required_count

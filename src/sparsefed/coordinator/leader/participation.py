"""Counts the devices that take part, and stores what `budget.participation` decides.

| Trigger | Result |
|---|---|
| A round starts or ends, and too few contributors may be left | Training is suspended |
| A round has too few updates or too many | The plan and the peak follow the count |
| Absent devices may be back, or 16 rounds have passed | The same |
| A round is sealed early, and the peak can still grow | The peak grows |
"""

import dataclasses
import math
from itertools import pairwise

import structlog
from msgspec.structs import replace

from sparsefed.budget.participation import (
    NEGLIGIBLE_ABSENT_SHARE,
    ContributorCounts,
    ParticipationPeak,
    TrainingState,
    can_peak_grow,
    choose_participant_counts,
    compute_required_count,
    update_peak,
)
from sparsefed.coordinator.devices.totals.activity import Activity
from sparsefed.coordinator.devices.totals.scan import FleetScan
from sparsefed.coordinator.devices.totals.scanner import FleetScanner
from sparsefed.coordinator.leader.publisher import Publisher
from sparsefed.coordinator.leader.rounds import decide_round
from sparsefed.coordinator.models.records import Head
from sparsefed.coordinator.models.segments import count_updates
from sparsefed.coordinator.state.context import CoordinatorContext
from sparsefed.coordinator.state.control import refresh_plan, write_observations
from sparsefed.coordinator.state.records import Control
from sparsefed.coordinator.state.view import ClusterView

# A scan takes about 20 microseconds per device, so scans take at most about 2% of the time.
_INTERVAL_SECONDS_PER_DEVICE = 0.001
# A scan of a larger fleet takes no longer, because it is compiled.
_MAXIMUM_INTERVAL_SECONDS = 120.0
_REGULAR_INTERVAL_ROUND_COUNT = 16
_SURPLUS_FACTOR = 2
# Before this many aborts, a missing upload or check-in is taken for a transient fault.
_STALLED_ROUND_COUNT = 2
_RECENT_VERSION_COUNT = 4
_SILENT_ACTIVITIES = (Activity.NEVER_SEEN, Activity.UNREACHABLE, Activity.LATE_CHECK_IN)
# A few participants have long rounds, whose end a returning fleet should not have to wait for.
_REDUCED_PLAN_INTERVAL_SECONDS = 240.0

_logger = structlog.get_logger()


class ParticipationMonitor:
    """Counts the participants regularly, and when a round has too few updates or too many."""

    def __init__(self, context: CoordinatorContext, fleet: FleetScanner) -> None:
        self._fleet = fleet
        self._context = context
        self._scan_time = -math.inf
        self._next_peak_scan_time = -math.inf
        self._scanned_deadline: float | None = None
        self._scanned_version: int | None = None
        self._availability_scan_time = -math.inf
        self._checked_round: tuple[float, bool] | None = None
        """The deadline at the last check of the availability, and whether it had passed."""
        self._opening_head: Head | None = None
        self._is_scan_deferred = False

    async def update_plan(self, view: ClusterView, publisher: Publisher, now: float) -> bool:
        """Return True if the plan in `view` is out of date, and the view must be read again."""
        if self._opening_head is None or self._opening_head.version != view.head.version:
            self._opening_head = view.head
        if await self._check_availability(view, publisher, now):
            return True
        was_deferred = self._is_scan_deferred
        if view.head.sealed or not (was_deferred or await self._is_scan_due(view, publisher, now)):
            return await self._record_peak(view, now)
        # A scan can take seconds, so a round that has its quorum is published first.
        self._is_scan_deferred = await _is_seal_due(view, publisher, now)
        if self._is_scan_deferred:
            return False
        aborted_count = view.head.aborted_count - self._opening_head.aborted_count
        is_reduced = view.control.participant_counts is not None
        requires_update = is_reduced or aborted_count >= _STALLED_ROUND_COUNT
        control = await self._count_participants(view, now, requires_update)
        if control is None:
            self._is_scan_deferred = True
            return False
        is_changed = control != view.control
        if not is_changed or await self._write_plan(view, control, now):
            self._scan_time, self._scanned_version = now, view.head.version
            is_after_seal = was_deferred or _has_sealed_early(view, now)
            self._scanned_deadline = None if is_after_seal else view.head.deadline
        return is_changed

    async def _check_availability(
        self, view: ClusterView, publisher: Publisher, now: float
    ) -> bool:
        """Suspend training before too few contributors can seal a version. Return True if so.

        The check at a round's start covers an early seal, and usually saves the scan at its end.
        """
        head, control, peak = view.head, view.control, view.control.participation_peak
        is_enabled = control.settings.quorum is None and not control.settings.paused
        if head.sealed or head.deadline is None or not is_enabled or _is_suspended(control):
            return False
        if (checked_round := (head.deadline, now >= head.deadline)) == self._checked_round:
            return False
        if await self._may_lack_contributors(view, publisher, now):
            if (scan := await self._fleet.poll_scan(dataclasses.replace(view, time=now))) is None:
                return False
            control = replace(control, participation_peak=_compute_peak(peak, scan, now))
            if _is_suspended(control):
                await self._write_plan(view, control, now)
                return True
            self._availability_scan_time = now
        self._checked_round = checked_round
        return False

    async def _may_lack_contributors(
        self, view: ClusterView, publisher: Publisher, now: float
    ) -> bool:
        """Return False if the latest scan, or the round's updates, show enough contributors."""
        control, scan = view.control, self._fleet.latest
        required_count = compute_required_count(control.participation_peak, now)
        is_recent = now < self._availability_scan_time + _get_scan_interval(control)
        if required_count <= control.plan.quorum or is_recent:
            return False
        seal_time = max(now, view.head.deadline or now)
        if scan and scan.count_remaining_contributors(view, seal_time) >= required_count:
            return False
        return count_updates(await publisher.read_segments(view.head.version)) < required_count

    async def _record_peak(self, view: ClusterView, now: float) -> bool:
        """Raise the peak after an early seal: such a round has no scan at its deadline."""
        control, schedule, peak = view.control, view.schedule, view.control.participation_peak
        slot, enrolled_count = schedule.get_slot(now), sum(control.device_counts.values())
        if (
            view.head.sealed
            or not _has_sealed_early(view, now)
            or now < self._next_peak_scan_time
            or not can_peak_grow(peak, enrolled_count, now)
            or (scan := await self._fleet.poll_scan(dataclasses.replace(view, time=now))) is None
        ):
            return False
        self._next_peak_scan_time = max(
            schedule.get_slot_start(slot + 1), now + _get_scan_interval(control)
        )
        raised = _compute_peak(peak, scan, now)
        if raised == peak or raised.required_count != peak.required_count:
            return False
        await self._write_plan(view, replace(control, participation_peak=raised), now)
        return True

    async def _is_scan_due(self, view: ClusterView, publisher: Publisher, now: float) -> bool:
        head, control, elapsed_seconds = view.head, view.control, now - self._scan_time
        if head.sealed or control.settings.paused or elapsed_seconds < _get_scan_interval(control):
            return False
        can_shorten_round = control.participant_counts and control.settings.round_seconds is None
        if can_shorten_round and elapsed_seconds >= _REDUCED_PLAN_INTERVAL_SECONDS:
            return True
        # An early seal reaches no deadline, and its complete cohort suggests that devices are back.
        has_absent_devices = control.participant_counts or _is_suspended(control)
        if has_absent_devices and _has_sealed_early(view, now):
            return self._scanned_version != head.version
        if head.deadline is None or now < head.deadline or head.deadline == self._scanned_deadline:
            return False
        plan, update_count = (
            control.plan,
            count_updates(await publisher.read_segments(head.version)),
        )
        is_expected = plan.quorum <= update_count <= _SURPLUS_FACTOR * plan.cohort_size
        is_expected &= not _is_suspended(control)  # The devices may be back.
        regular_seconds = _REGULAR_INTERVAL_ROUND_COUNT * plan.round_seconds
        return not is_expected or elapsed_seconds >= regular_seconds

    async def _count_participants(
        self, view: ClusterView, now: float, requires_update: bool
    ) -> Control | None:
        """With `requires_update`, leave out the devices whose last assignment has failed."""
        scan = await self._fleet.poll_scan(dataclasses.replace(view, time=now))
        if scan is None:
            return None
        counts = scan.count_participants(requires_update)
        expected_activities = [Activity.BACKING_OFF]
        if not requires_update and await self._has_recent_full_round(view):
            expected_activities += _SILENT_ACTIVITIES
        if view.control.plan.privacy:
            # A device has one update whenever it comes, so only those count that never will.
            counts = dict.fromkeys(counts, 0)
            expected_activities = list(set(Activity) - {Activity.REVOKED, Activity.NOT_SHARING})
        for tier in counts:
            activities = scan.summary.tiers[tier].activities
            counts[tier] += sum(activities.get(item, 0) for item in expected_activities)
        control = view.control
        planned_counts = choose_participant_counts(
            control.device_counts, control.participant_counts, counts
        )
        peak = _compute_peak(control.participation_peak, scan, now, requires_update)
        return replace(control, participant_counts=planned_counts, participation_peak=peak)

    async def _has_recent_full_round(self, view: ClusterView) -> bool:
        """If so, silent devices have probably had no slot yet, or only one during an outage."""
        plan, version = view.control.plan, view.head.version
        first_version = max(version - _RECENT_VERSION_COUNT, view.head.oldest_version, 1)
        records = await self._context.model.read_versions(first_version, version)
        if first_version == 1:
            records = records[:1] + records  # Version 0 has no record.
        # A version collects the updates of all the rounds since its predecessor.
        return any(
            record.update_counts[0] / max((record.time - previous.time) / plan.round_seconds, 1)
            >= (1 - NEGLIGIBLE_ABSENT_SHARE) * plan.cohort_size
            for previous, record in pairwise(records)
        )

    async def _write_plan(self, view: ClusterView, control: Control, now: float) -> bool:
        previous_plan = view.control.plan
        view = dataclasses.replace(view, control=control, time=now)
        control = refresh_plan(self._context.manifest, view)
        if not await write_observations(self._context, view, control):
            return False
        if control.plan != previous_plan:
            counts = control.participant_counts or control.device_counts
            _logger.info(
                "participation_changed",
                participant_count=sum(counts.values()),
                required_count=control.participation_peak.required_count,
                quorum=control.plan.quorum,
                round_seconds=control.plan.round_seconds,
            )
        return True


def _get_scan_interval(control: Control) -> float:
    """Return the fewest seconds between two scans for the same trigger."""
    seconds = _INTERVAL_SECONDS_PER_DEVICE * sum(control.device_counts.values())
    return min(seconds, _MAXIMUM_INTERVAL_SECONDS)


def _is_suspended(control: Control) -> bool:
    return control.participation_peak.state is TrainingState.SUSPENDED


def _compute_peak(
    peak: ParticipationPeak, scan: FleetScan, now: float, requires_update: bool = False
) -> ParticipationPeak:
    if scan.view.control.plan.privacy:  # No device has a second update with which to dominate.
        return peak
    # A device may lose its state at every boot, so STATE_LOST has no known end.
    activities, clock = {Activity.METER_STOPPED, Activity.EARLIER_METER_STOP}, scan.view.clock
    if clock.outage and now < clock.outage[1] + _get_longest_period(scan.view):
        activities.add(Activity.BACKING_OFF)
    if _is_restore_recent(scan.view, now):
        activities |= {Activity.BACKING_OFF, *_SILENT_ACTIVITIES}
    returning_count = scan.count_contributors_with(activities)
    counts = ContributorCounts(*scan.count_contributors(requires_update), returning_count)
    return update_peak(peak, counts, now)


def _get_longest_period(view: ClusterView) -> float:
    return max(map(view.schedule.get_period_seconds, view.control.plan.tiers))


def _is_restore_recent(view: ClusterView, now: float) -> bool:
    """Return whether devices may still follow check-in times that the restore has lost."""
    restore_time = view.clock.restore_time
    return restore_time is not None and abs(now - restore_time) < _get_longest_period(view)


def _has_sealed_early(view: ClusterView, now: float) -> bool:
    """Return whether the round of the slot at the time `now` has already been sealed."""
    return view.head.deadline == view.schedule.get_slot_start(view.schedule.get_slot(now) + 2)


async def _is_seal_due(view: ClusterView, publisher: Publisher, now: float) -> bool:
    segments = await publisher.read_segments(view.head.version)
    return decide_round(view, segments, now).sealed

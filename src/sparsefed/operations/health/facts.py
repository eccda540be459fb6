"""What the conditions of the health table are evaluated on."""

from collections import Counter
from dataclasses import dataclass
from functools import cached_property

from sparsefed.coordinator.fleet.activity import READY, Activity, DeviceState
from sparsefed.coordinator.fleet.summary import FleetSummary, GroupSummary
from sparsefed.operations.cluster_status import ClusterStatus
from sparsefed.operations.health.activities import ACTIVITIES
from sparsefed.operations.presentation import format_time
from sparsefed.operations.quality import WARM_UP_VERSION_COUNT
from sparsefed.units import SECONDS_PER_DAY

# After a round that is sealed early, the next version is due within two rounds.
_VERSION_ROUND_COUNT = 2
_STALL_SECONDS = 6 * 3600
_MINIMUM_REPORT_COUNT = 5
_MAXIMUM_SCAN_AGE_SECONDS = 1800
_EXPECTED_BACK = (Activity.SITE_PAUSED, Activity.OUTSIDE_HOURS, Activity.BACKING_OFF)
_DISCONNECTED = {
    Activity.NEVER_SEEN,
    Activity.OUTDATED_AGENT,
    Activity.UNREACHABLE,
    Activity.QUARANTINED,
}


@dataclass(frozen=True)
class Facts:
    status: ClusterStatus
    fleet: FleetSummary | None
    """None during a node's first scan. `total` and `sites` are then empty."""

    @cached_property
    def total(self) -> GroupSummary:
        return self.fleet.total if self.fleet else GroupSummary()

    @property
    def sites(self) -> dict[str, GroupSummary]:
        return self.fleet.sites if self.fleet else {}

    @cached_property
    def outages(self) -> list[str]:
        return [name for name, site in self.sites.items() if site.has_outage]

    def list_tiers_worse_than_persistence(self) -> list[int]:
        """Return none while the comparison with the regressions says more."""
        status = self.status
        if self.fleet is None or status.is_worse_than_regression:
            return []
        minimum_count = 1 if _is_worse_than_persistence(self.total) else _MINIMUM_REPORT_COUNT
        return [
            tier
            for tier, group in self.fleet.tiers.items()
            if group.errors.report_count >= minimum_count and _is_worse_than_persistence(group)
        ]

    @property
    def is_model_warming_up(self) -> bool:
        """Whether a new model has yet to catch up with the devices' regressions."""
        status, errors = self.status, self.total.regression_errors
        untrained_version = self.fleet.untrained_version if self.fleet else 0
        return (
            status.last_good_version is not None
            and status.last_good_version <= untrained_version
            and not status.is_worse_than_regression
            and status.version - untrained_version < WARM_UP_VERSION_COUNT
            and (errors.mean_ratio or 0) > 1
        )

    @property
    def lacks_recent_scan(self) -> bool:
        """A node of release 0.2.0 reports no activities."""
        is_recent = self.fleet and self.status.time - self.fleet.time < _MAXIMUM_SCAN_AGE_SECONDS
        return self.status.device_count > 0 and not (is_recent and self.total.activities)

    @property
    def device_count(self) -> int:
        """Without revoked devices, once they are known."""
        return self.total.device_count if self.fleet else self.status.device_count

    @property
    def is_collecting(self) -> bool:
        return self.status.phase == "collecting" and self.device_count > 0

    @property
    def is_quorum_too_large(self) -> bool:
        return self.is_collecting and self.status.plan.quorum > self.device_count

    def count_devices(self, activity: Activity) -> int:
        if activity is Activity.QUARANTINED:  # Also those that are off.
            return self.total.states[DeviceState.QUARANTINED]
        if activity is Activity.OVER_BUDGET:
            return self.total.over_budget_count
        return self._activity_counts[activity]

    @cached_property
    def _activity_counts(self) -> Counter[Activity]:
        """A quarantined device counts as that also while it is off, as in the device states."""
        counts = Counter({key: self.total.activities.get(key, 0) for key in Activity})
        counts[Activity.UNREACHABLE] -= self.total.unreachable_quarantined_count
        counts[Activity.QUARANTINED] += self.total.unreachable_quarantined_count
        return counts

    def get_share(self, activity: Activity) -> float:
        """Return the share among the devices that have checked in, or that have `activity`."""
        unseen_count = (
            0 if activity is Activity.NEVER_SEEN else self.count_devices(Activity.NEVER_SEEN)
        )
        return self.count_devices(activity) / max(self.total.device_count - unseen_count, 1)

    @property
    def is_model_untrainable(self) -> bool:
        """Whether at least half of the devices that were offered a new model have kept theirs."""
        switched_count = self.fleet.current_model_count if self.fleet else 0
        return self.status.model_version > 0 and (
            self.count_devices(Activity.OTHER_MODEL) >= switched_count
        )

    @property
    def is_model_protected(self) -> bool:
        """Whether the automatic quorum stops a remnant, and too few devices are expected back."""
        status = self.status
        planned_count = sum(map(self.count_devices, (*READY, *_EXPECTED_BACK)))
        is_automatic = self.is_collecting and status.settings.quorum is None
        return is_automatic and planned_count < status.required_count

    @property
    def is_version_late(self) -> bool:
        status, plan = self.status, self.status.plan
        age_seconds = status.time - (status.version_time or 0)
        return (
            self.is_collecting
            and not self.is_quorum_too_large
            and status.aborted_count > 0
            and status.staged_update_count < plan.quorum
            and age_seconds >= _VERSION_ROUND_COUNT * plan.round_seconds
        )

    @property
    def quorum_note(self) -> str:
        """A sentence on when enough devices will have checked in, with a leading space."""
        time = self.fleet.quorum_time if self.fleet else None
        if time is None or time <= self.status.time:
            return ""
        return f" Enough devices are due by {format_time(time)}."

    @property
    def is_stall_unexplained(self) -> bool:
        """Whether devices that look ready have not completed the version for hours."""
        status = self.status
        if not self.is_version_late or self.stall_cause or self.is_model_protected:
            return False
        has_hours = any(site.training_hours for site in status.sites.values())
        limit_seconds = _STALL_SECONDS + (SECONDS_PER_DAY if has_hours else 0)
        # Version 0 has no time, and every aborted round so far was one of its rounds.
        aborted_seconds = status.aborted_count * status.plan.round_seconds
        return min(status.time - (status.version_time or 0), aborted_seconds) >= limit_seconds

    @cached_property
    def stall_cause(self) -> Activity | None:
        """Why the version is late. None if enough devices are ready to complete it."""
        counts = self._activity_counts.copy()
        del counts[Activity.REVOKED]
        plan, ready_count = self.status.plan, sum(counts.pop(key) for key in READY)
        ready_share = ready_count / max(self.status.participant_count or self.device_count, 1)
        is_slow = ready_share * plan.cohort_size < min(plan.quorum, plan.cohort_size / 2)
        if not self.is_version_late or not (ready_count < plan.quorum or is_slow):
            return None
        # During a rollout most devices are absent, but the others would reach the quorum.
        connected = Counter({key: counts[key] for key in counts if key not in _DISCONNECTED})
        if ready_count < plan.quorum <= ready_count + connected.total():
            counts = connected
        causes = list(+counts)
        if self.status.settings.quorum:  # An automatic quorum follows the devices that return.
            missing_count = plan.quorum - ready_count
            causes = [key for key in causes if _count_up_to(counts, key) >= missing_count] or causes
        return max(causes, key=counts.__getitem__, default=None)


def _count_up_to(counts: Counter[Activity], activity: Activity) -> int:
    """Return the number of devices whose obstacle is at most as severe as `activity`."""
    severity = ACTIVITIES[activity].stall_severity
    return sum(count for key, count in counts.items() if ACTIVITIES[key].stall_severity <= severity)


def _is_worse_than_persistence(group: GroupSummary) -> bool:
    """If the model beats the devices' regressions, the cause is their traffic, not the model."""
    return (group.errors.mean_ratio or 0) > 1 and (group.regression_errors.mean_ratio or 1) >= 1

"""What the conditions of the health table are evaluated on."""

import math
from collections import Counter
from dataclasses import dataclass
from functools import cached_property

from sparsefed.budget.sites import DEFAULT_SITE_SETTINGS
from sparsefed.coordinator.devices.totals.activity import READY, Activity, DeviceState
from sparsefed.coordinator.devices.totals.summary import FleetSummary, GroupSummary
from sparsefed.operations.cluster_status import ClusterStatus
from sparsefed.operations.health.activities import ACTIVITIES
from sparsefed.operations.presentation import format_time
from sparsefed.operations.quality import (
    MINIMUM_REPORT_COUNT,
    WARM_UP_VERSION_COUNT,
    is_clear_majority,
)
from sparsefed.units import SECONDS_PER_DAY

# After a round that is sealed early, the next version is due within two rounds.
_VERSION_ROUND_COUNT = 2
_STALL_SECONDS = 6 * 3600
# With hourly rows, a device can train after about a day.
_FIRST_ROWS_SECONDS = 2 * SECONDS_PER_DAY
_MAXIMUM_SCAN_AGE_SECONDS = 1800
_EXPECTED_BACK = (Activity.SITE_PAUSED, Activity.OUTSIDE_HOURS, Activity.BACKING_OFF)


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

    @property
    def outage_count(self) -> int:
        """Also of the sites that a large fleet's summary omits."""
        return max(len(self.outages), self.fleet.outage_count if self.fleet else 0)

    def list_tiers_worse_than_persistence(self) -> list[int]:
        """Return none while the comparison with the regressions says more."""
        if self.fleet is None or self.status.is_worse_than_regression or self.is_model_new:
            return []
        return [
            tier for tier, group in self.fleet.tiers.items() if _is_worse_than_persistence(group)
        ]

    @property
    def is_model_new(self) -> bool:
        """Whether the model is in its warm-up: young, and neither confirmed as good nor as bad."""
        status = self.status
        untrained_version = self.fleet.untrained_version if self.fleet else 0
        return (
            (status.last_good_version or 0) <= untrained_version
            and not status.is_worse_than_regression
            and status.version - untrained_version < WARM_UP_VERSION_COUNT
        )

    @property
    def warm_up_note(self) -> str:
        """Why a new model is not known to be good yet, or "" if there is nothing to explain."""
        errors, regression_errors = self.total.errors, self.total.regression_errors
        if self.first_report_note:
            return f"devices report its quality {self.first_report_note}"
        if not self.is_model_new or not errors.report_count:
            return ""
        if errors.report_count < MINIMUM_REPORT_COUNT:
            return "too few devices have reported to judge it"
        if regression_errors.mean_ratio is not None:
            is_better = regression_errors.mean_ratio < 1
            return "" if is_better else "does not beat the devices' own regressions yet"
        return "" if (errors.mean_ratio or 0) < 1 else "does not beat persistence yet"

    @property
    def first_report_note(self) -> str:
        """When a new model's first report is due, or "" if one has come or none is expected."""
        time = self.fleet.first_report_time if self.fleet else None
        has_report = self.total.errors.report_count > 0 or self.total.gain is not None
        if time is None or has_report or self.status.plan.privacy or not self.is_model_new:
            return ""
        return f"from {format_time(max(time, self.status.time))} on"

    @property
    def lowest_daily_bytes(self) -> int:
        """Of the sites that have devices."""
        sites = (self.status.sites.get(name, DEFAULT_SITE_SETTINGS) for name in self.sites)
        fleet_bytes = self.status.plan.daily_bytes
        return min((site.daily_bytes or fleet_bytes for site in sites), default=fleet_bytes)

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
        is_too_large = self.status.plan.quorum > self.device_count
        return self.is_collecting and is_too_large and not self.is_minimum_too_large

    @property
    def is_minimum_too_large(self) -> bool:
        sharing_count = self.device_count - (self.fleet.unshared_count if self.fleet else 0)
        return self.is_collecting and self.status.plan.minimum_update_count > sharing_count > 0

    def count_devices(self, activity: Activity) -> int:
        """Return the count of the dashboard's condition with the name of `activity`."""
        if activity in (Activity.QUARANTINED, Activity.BUSY):
            return self.total.states[DeviceState(activity)]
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
        """Whether the automatic quorum suspends training, and too few devices are expected back."""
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
            and not (self.is_quorum_too_large or self.is_minimum_too_large)
            and status.aborted_count > 0
            and status.staged_update_count < plan.quorum
            and age_seconds >= _VERSION_ROUND_COUNT * plan.round_seconds
        )

    @property
    def has_missed_turns(self) -> bool:
        """Whether the schedule has selected a quorum since the last version.

        A small fleet has rounds in which it selects no device.
        """
        plan = self.status.plan
        round_count = self._stall_seconds // plan.round_seconds - 1  # After an early seal.
        selected_count = sum(
            math.floor(round_count * tier.device_count / tier.period_slots)
            for tier in plan.tiers.values()
        )
        return selected_count >= plan.quorum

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
        return self._stall_seconds >= limit_seconds

    @property
    def are_rows_overdue(self) -> bool:
        is_waiting = self.stall_cause is Activity.COLLECTING_ROWS
        return is_waiting and self._stall_seconds >= _FIRST_ROWS_SECONDS

    @property
    def _stall_seconds(self) -> float:
        """Version 0 has no time, and every aborted round so far was one of its rounds."""
        status = self.status
        aborted_seconds = status.aborted_count * status.plan.round_seconds
        return min(status.time - (status.version_time or 0), aborted_seconds)

    @cached_property
    def stall_cause(self) -> Activity | None:
        """The obstacle of the most devices. None if enough are ready to complete the version."""
        counts = self._activity_counts.copy()
        del counts[Activity.REVOKED]
        plan, ready_count = self.status.plan, sum(counts.pop(key) for key in READY)
        ready_share = ready_count / max(self.status.participant_count or self.device_count, 1)
        is_slow = ready_share * plan.cohort_size < min(plan.quorum, plan.cohort_size / 2)
        if not self.is_version_late or not (ready_count < plan.quorum or is_slow):
            return None
        if (unshared_count := counts.pop(Activity.NOT_SHARING)) and not counts.total():
            is_cause = ready_count < plan.quorum <= ready_count + unshared_count
            return Activity.NOT_SHARING if is_cause else None
        # During a rollout most devices are not installed yet, but the others can reach the quorum.
        if ready_count < plan.quorum <= ready_count + counts.total() - counts[Activity.NEVER_SEEN]:
            del counts[Activity.NEVER_SEEN]
        excluded = Counter({Activity.UNREACHABLE: self._count_excluded_silent_devices()})
        counts = counts - excluded or +counts
        causes = list(counts)
        if self.status.settings.quorum:  # An automatic quorum follows the devices that return.
            missing_count = plan.quorum - ready_count
            causes = [key for key in causes if _count_up_to(counts, key) >= missing_count] or causes
        return max(causes, key=counts.__getitem__, default=None)

    def _count_excluded_silent_devices(self) -> int:
        """Count the silent devices that their site's settings would keep from training anyway."""
        return sum(
            group.activities.get(Activity.UNREACHABLE, 0) - group.unreachable_quarantined_count
            for name, site in self.status.sites.items()
            if (group := self.sites.get(name))
            and (site.paused or not site.is_within_hours(self.status.time))
        )


def _count_up_to(counts: Counter[Activity], activity: Activity) -> int:
    """Return the number of devices whose obstacle is at most as severe as `activity`."""
    severity = ACTIVITIES[activity].stall_severity
    return sum(count for key, count in counts.items() if ACTIVITIES[key].stall_severity <= severity)


def _is_worse_than_persistence(group: GroupSummary) -> bool:
    """If the model beats the devices' regressions, the cause is their traffic, not the model."""
    errors = group.errors
    worse_count = sum(count for percent, count in errors.percent_counts.items() if percent > 100)
    is_worse = is_clear_majority(worse_count, errors.report_count)
    return is_worse and (group.regression_errors.mean_ratio or 1) >= 1

"""The aggregates of one scan of all device records."""

import bisect
import heapq
import statistics
from array import array
from collections import Counter, defaultdict
from collections.abc import Iterator
from functools import cached_property
from typing import Any

import msgspec
import numpy as np

from sparsefed.budget.sites import DEFAULT_SITE_SETTINGS
from sparsefed.coordinator.devices.records import Contact, DeviceRecord, ErrorReport
from sparsefed.coordinator.devices.totals.activity import (
    ABSENT,
    FAILED,
    READY,
    STOPPED_BY_METER,
    Activity,
    DeviceClassifier,
    DeviceState,
    find_sent_version,
    get_held_version,
)
from sparsefed.coordinator.devices.totals.index import (
    OVERRUN,
    USE_ABOVE_BUDGET,
    ZERO_UPDATE,
    DeviceIndex,
)
from sparsefed.coordinator.models.records import ErrorReports
from sparsefed.coordinator.state.surges import (
    AlarmSums,
    SurgeTotals,
    get_regression_percent,
)
from sparsefed.coordinator.state.view import ClusterView
from sparsefed.protocol.faults import list_fault_names
from sparsefed.protocol.tiers import TIERS
from sparsefed.version import format_version_code

LAG_BOUNDS = (0, 1, 3, 7, 15, 31, 63, 127, 255, 511)
"""Inclusive upper bounds of the version lag buckets. One more bucket has no bound."""
BUDGET_BOUNDS = (0.1, 0.2, 0.3, 0.4, 0.5, 0.6, 0.7, 0.8, 0.9)
"""The same for the share of the daily budget that a device has used."""
# With fewer, the first devices that return from an outage would choose the fleet's row interval.
_REMOVED_MISSED_CONTACT_COUNT = 16


class GroupSummary(msgspec.Struct):
    """The devices of a tier or a site, or all devices. Revoked ones count only in `states`."""

    states: dict[DeviceState, int] = msgspec.field(
        default_factory=lambda: {state: 0 for state in DeviceState if state != DeviceState.BEHIND}
    )
    """Without `BEHIND`, because the commands of 0.2.0 refuse that key. See `state_counts`."""
    errors: ErrorReports = msgspec.field(default_factory=ErrorReports)
    """The latest report of each active device."""
    used_bytes: int = 0
    """Today's sum over devices of the larger of charged and metered bytes."""
    maximum_used_bytes: int = 0
    version_lag_sum: int = 0
    """Over active devices."""
    regression_errors: ErrorReports = msgspec.field(default_factory=ErrorReports)
    """Like `errors`, in percent of the error of each device's own regression."""
    error_age_sum: int = 0
    """Over the reports in `errors`, in versions."""
    over_budget_count: int = 0
    """Devices whose charged bytes exceed the budget now in force."""
    activities: dict[str, int] = {}
    """Devices by `Activity`, without zeros. A later release may add keys."""
    connected_count: int = 0
    """Devices that check in on schedule, also in quarantine."""
    surges: SurgeTotals = msgspec.field(default_factory=SurgeTotals)
    behind_count: int = 0
    forecast_errors: ErrorReports = msgspec.field(default_factory=ErrorReports)
    """Like `regression_errors`, for the forecasts that devices emitted in their last 7 days."""
    overrun_count: int = 0
    """Devices that have reported today that their wire meter exceeded a day's budget."""
    unreachable_quarantined_count: int = 0
    """Devices that `activities` has as unreachable, and `states` as quarantined."""
    zero_update_count: int = 0
    """Devices whose last acknowledged update had only zeros."""

    @property
    def state_counts(self) -> dict[DeviceState, int]:
        return self.states | {DeviceState.BEHIND: self.behind_count}

    @property
    def gain_errors(self) -> ErrorReports:
        has_counts = self.forecast_errors.report_count > 0
        return self.forecast_errors if has_counts else self.regression_errors

    @property
    def gain(self) -> float | None:
        """That of the emitted forecasts. Until a device has counted a day, that of the model."""
        ratio = self.gain_errors.mean_ratio
        return None if ratio is None else 1 - ratio

    @property
    def has_outage(self) -> bool:
        """Whether no device checks in, and wire meters explain less than half of the silence."""
        counts = Counter(self.activities)
        stopped_count = sum(counts[activity] for activity in STOPPED_BY_METER)
        return self.connected_count == 0 and counts[Activity.UNREACHABLE] > stopped_count

    @property
    def device_count(self) -> int:
        return sum(self.state_counts.values()) - self.states[DeviceState.REVOKED]

    @property
    def mean_version_lag(self) -> float | None:
        active_count = self.states[DeviceState.ACTIVE]
        return self.version_lag_sum / active_count if active_count else None

    def merge(self, other: "GroupSummary") -> None:
        _add_counts(self.states, other.states)
        self.behind_count += other.behind_count
        self.errors.merge(other.errors)
        self.surges.merge(other.surges)
        self.used_bytes += other.used_bytes
        self.maximum_used_bytes = max(self.maximum_used_bytes, other.maximum_used_bytes)
        self.version_lag_sum += other.version_lag_sum
        self.regression_errors.merge(other.regression_errors)
        self.forecast_errors.merge(other.forecast_errors)
        self.error_age_sum += other.error_age_sum
        self.over_budget_count += other.over_budget_count
        self.overrun_count += other.overrun_count
        self.zero_update_count += other.zero_update_count
        self.unreachable_quarantined_count += other.unreachable_quarantined_count
        self.connected_count += other.connected_count
        _add_counts(self.activities, other.activities)


def _add_counts(counts: dict[Any, int], other_counts: dict[Any, int]) -> None:
    for key, count in other_counts.items():
        counts[key] = counts.get(key, 0) + count


def _is_removed(contact: Contact, view: ClusterView) -> bool:
    """Return whether the device has been silent for so long that it probably no longer exists."""
    period_seconds = max(contact.next_check_in - contact.time, view.control.plan.round_seconds)
    return view.time > contact.time + _REMOVED_MISSED_CONTACT_COUNT * period_seconds


class FleetSummary(msgspec.Struct, frozen=True, kw_only=True):
    time: float
    """The cluster's time at the start of the scan."""
    total: GroupSummary
    tiers: dict[int, GroupSummary]
    sites: dict[str, GroupSummary]
    lag_counts: list[int]
    """Devices that have checked in, per bucket of `LAG_BOUNDS`."""
    budget_counts: list[int]
    """The same for `BUDGET_BOUNDS`."""
    fault_counts: dict[str, int] = {}
    """Devices by the faults that they last reported."""
    retired_secret_count: int = 0
    """Devices that have not exchanged their secret since the last rotation."""
    agent_versions: dict[str, int] = {}
    """Devices by the software version of their last check-in."""
    maximum_budget_share: float = 0.0
    """The largest share of its own budget that a device has used today."""
    current_model_count: int = 0
    """Devices that hold a version of the current model."""
    quorum_time: float | None = None
    """The check-in time of the idle device that would complete the quorum, if one would."""
    untrained_version: int = 0
    """`FleetScan.untrained_version`."""
    first_report_time: float | None = None
    """The earliest time at which a device will first check in with a trained version."""


class DevicePercents:
    """Pairs of a device number and its reported percentage, in far less memory than a dict."""

    def __init__(self) -> None:
        self._numbers, self._percents = array("I"), array("H")

    def add_report(self, device_number: int, percent: int) -> None:
        self._numbers.append(device_number)
        self._percents.append(percent)

    def __iter__(self) -> Iterator[tuple[int, int]]:
        return zip(self._numbers, self._percents, strict=True)


class FleetScan:
    def __init__(self, view: ClusterView, secret_generation: int, rollback_version: int) -> None:
        self.rollback_version = rollback_version
        self.untrained_version = 0
        """The version at which training last started from the initial weights."""
        self._revoked_devices: dict[str, tuple[int, GroupSummary]] = {}
        self._idle_check_in_times = array("d")
        self._first_report_time: float | None = None
        self._secret_generation = secret_generation
        self._retired_secret_count = self._current_model_count = 0
        self.view = view
        self._groups: defaultdict[tuple[str, int], GroupSummary] = defaultdict(GroupSummary)
        self._lag_counts = [0] * (len(LAG_BOUNDS) + 1)
        self._budget_counts = [0] * (len(BUDGET_BOUNDS) + 1)
        self._fault_counts: Counter[str] = Counter()
        self._version_counts: Counter[int] = Counter()
        self._classifier = DeviceClassifier(view)
        self._maximum_budget_share = 0.0
        self._contributor_counts: Counter[Activity] = Counter()
        self._contributor_times: defaultdict[str, array[float]] = defaultdict(lambda: array("d"))
        """By site, the next check-in of each contributor that takes part."""
        # After an undo, a device may have trained the current model at any earlier version.
        self._first_version = 0 if view.head.resumed_age else view.head.model_version
        self._interval_counts: Counter[int] = Counter()
        self._distinct_reports: dict[ErrorReport, ErrorReport] = {}
        self.index = DeviceIndex()
        self.alarm_sums = AlarmSums()
        self.active_reports: list[ErrorReport] = []
        """The latest report of each active device."""
        self.reports: defaultdict[int, defaultdict[int, ErrorReports]] = defaultdict(
            lambda: defaultdict(ErrorReports)
        )
        self.device_percents: dict[tuple[int, int], DevicePercents] = defaultdict(DevicePercents)
        """For each version and tier, the devices behind its `reports`."""

    def add_device(self, record: DeviceRecord) -> None:
        view, classifier, contact = self.view, self._classifier, record.progress.contact
        group = self._groups[record.enrollment.site, record.enrollment.tier]
        state, activity = classifier.get_state(record), classifier.get_activity(record)
        if state is DeviceState.BEHIND:
            group.behind_count += 1
        else:
            group.states[state] += 1
        group.activities[activity] = group.activities.get(activity, 0) + 1
        used_share = classifier.get_used_share(record)
        marks: list[str] = []
        if used_share > 1:
            marks.append(USE_ABOVE_BUDGET)
            if classifier.is_over_budget(record):
                marks.append(Activity.OVER_BUDGET)
                group.over_budget_count += 1
        if classifier.get_overrun_bytes(record) > 0:
            marks.append(OVERRUN)
            group.overrun_count += 1
        if classifier.has_zero_update(record):
            marks.append(ZERO_UPDATE)
            group.zero_update_count += 1
        if state is DeviceState.QUARANTINED and activity is Activity.UNREACHABLE:
            group.unreachable_quarantined_count += 1
        self._remove_replaced_device(record.enrollment.device_id)
        if record.enrollment.revoked:
            self._revoked_devices[record.enrollment.device_id] = len(self.index), group
        self.index.add_device(record, state, activity, marks)
        if (
            record.enrollment.secret_generation < self._secret_generation
            and not record.enrollment.revoked
        ):
            self._retired_secret_count += 1
        if contact is None or record.enrollment.revoked:
            return
        group.connected_count += state is DeviceState.ACTIVE or classifier.is_connected(record)
        version = record.progress.acknowledged_version
        if (
            version is not None
            and version >= self._first_version
            and record.progress.quarantine is None
        ):
            self._contributor_counts[activity] += 1
            if activity not in ABSENT:
                self._contributor_times[record.enrollment.site].append(contact.next_check_in)
        if activity is Activity.IDLE:
            self._idle_check_in_times.append(contact.next_check_in)
        if contact.version <= self.untrained_version and activity in READY:
            self._add_first_report_time(record, contact)
        used_bytes = classifier.get_used_bytes(record)
        group.used_bytes += used_bytes
        group.maximum_used_bytes = max(group.maximum_used_bytes, used_bytes)
        self._maximum_budget_share = max(self._maximum_budget_share, used_share)
        self._budget_counts[bisect.bisect_left(BUDGET_BOUNDS, used_share)] += 1
        lag = max(view.head.version - get_held_version(record, contact), 0)
        self._current_model_count += lag <= view.head.version - view.head.model_version
        self._lag_counts[bisect.bisect_left(LAG_BOUNDS, lag)] += 1
        self._version_counts[record.agent.agent_version] += 1
        is_voting = record.progress.quarantine is None and not _is_removed(contact, view)
        if record.agent.interval_seconds > 0 and is_voting:
            self._interval_counts[record.agent.interval_seconds] += 1
        if record.agent.faults:
            self._fault_counts.update(list_fault_names(record.agent.faults))
        group.surges.add_report(record.progress.surge_report, view.clock.day)
        self.alarm_sums.add_report(record.progress.surge_report, view.clock.day)
        if (
            percent := get_regression_percent(record.progress.surge_report, view.clock.day)
        ) is not None:
            group.forecast_errors.add(percent)
        if state is DeviceState.ACTIVE:
            group.version_lag_sum += lag
        # A faulty device can name a version that has not been published.
        report = record.progress.error_report
        if report and view.head.model_version <= report.version <= view.head.version:
            self.reports[report.version][record.enrollment.tier].add(report.percent)
            percents = self.device_percents[report.version, record.enrollment.tier]
            percents.add_report(len(self.index) - 1, report.percent)
            if state is DeviceState.ACTIVE:
                self._add_active_report(group, report)

    def _add_first_report_time(self, record: DeviceRecord, contact: Contact) -> None:
        """A device measures a version at the check-in after its download."""
        time = contact.next_check_in
        held_version = find_sent_version(record, contact) or get_held_version(record, contact)
        if held_version <= self.untrained_version:
            time += self.view.schedule.get_period_seconds(record.enrollment.tier)
        self._first_report_time = min(time, self._first_report_time or time)

    def _remove_replaced_device(self, device_id: str) -> None:
        """A replacement has a higher number than the revoked record of its `device_id`."""
        if replaced := self._revoked_devices.pop(device_id, None):
            number, group = replaced
            self.index.remove_device(number)
            group.states[DeviceState.REVOKED] -= 1
            group.activities[Activity.REVOKED] -= 1
            if not group.activities[Activity.REVOKED]:
                del group.activities[Activity.REVOKED]

    def _find_quorum_time(self, total: GroupSummary) -> float | None:
        counts, times = Counter(total.activities), self._idle_check_in_times
        count = self.view.control.plan.quorum - counts[Activity.STAGED] - counts[Activity.TRAINING]
        return heapq.nsmallest(count, times)[-1] if 0 < count <= len(times) else None

    def _add_active_report(self, group: GroupSummary, report: ErrorReport) -> None:
        self.active_reports.append(self._distinct_reports.setdefault(report, report))
        if report.version >= self.rollback_version:
            group.errors.add(report.percent)
            group.error_age_sum += self.view.head.version - report.version
            if report.regression_percent is not None:
                group.regression_errors.add(report.regression_percent)

    def count_participants(self, requires_update: bool) -> dict[int, int]:
        """Count by tier. `requires_update` omits the devices whose last assignment has failed."""
        excluded = ABSENT | FAILED if requires_update else ABSENT
        return {
            tier: sum(
                count
                for activity, count in self.summary.tiers[tier].activities.items()
                if activity not in excluded
            )
            for tier in self.view.control.device_counts
        }

    def count_contributors(self, requires_update: bool) -> tuple[int, int]:
        """Count the devices that have trained the current model, and the participants in them."""
        excluded = ABSENT | FAILED if requires_update else ABSENT
        count = self._contributor_counts.total()
        return count, count - sum(self._contributor_counts[activity] for activity in excluded)

    def count_backing_off_contributors(self) -> int:
        return self._contributor_counts[Activity.BACKING_OFF]

    def count_remaining_contributors(self, view: ClusterView, time: float) -> int:
        """Count the participating contributors that cannot have left by the later `time`.

        A device's absence shows at its next check-in at the earliest, unless its site stops.
        """
        return sum(
            int(np.count_nonzero(np.asarray(check_in_times) > time))
            for name, check_in_times in self._contributor_times.items()
            if not (site := view.sites.get(name, DEFAULT_SITE_SETTINGS)).paused
            and site.is_within_hours(view.convert_to_utc(time))
        )

    @cached_property
    def median_interval_seconds(self) -> int:
        """The fleet's row interval, or 0 if no device that is in use has reported one."""
        return statistics.median_low([*self._interval_counts.elements()] or [0])

    @cached_property
    def summary(self) -> FleetSummary:
        total = GroupSummary()
        tiers = {tier: GroupSummary() for tier in TIERS}
        sites: defaultdict[str, GroupSummary] = defaultdict(GroupSummary)
        for (site, tier), group in self._groups.items():
            for summary in (total, tiers[tier], sites[site]) if group.activities else ():
                summary.merge(group)
        return FleetSummary(
            time=self.view.convert_to_utc(self.view.time),
            total=total,
            tiers=tiers,
            sites=dict(sites),
            lag_counts=self._lag_counts,
            budget_counts=self._budget_counts,
            fault_counts=dict(self._fault_counts),
            agent_versions={
                format_version_code(code): count
                for code, count in sorted(self._version_counts.items())
            },
            maximum_budget_share=self._maximum_budget_share,
            current_model_count=self._current_model_count,
            retired_secret_count=self._retired_secret_count,
            quorum_time=self.view.convert_to_utc(self._find_quorum_time(total)),
            untrained_version=self.untrained_version,
            first_report_time=self.view.convert_to_utc(self._first_report_time),
        )

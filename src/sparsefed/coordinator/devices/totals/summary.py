"""The fleet's totals, as the operator API returns them."""

from collections import Counter
from typing import Any

import msgspec

from sparsefed.coordinator.devices.totals.activity import STOPPED_BY_METER, Activity, DeviceState
from sparsefed.coordinator.models.records import ErrorReports
from sparsefed.coordinator.state.surges import SurgeTotals

LISTED_SITE_COUNT = 2000
"""With more sites, a summary has those that need attention most, and those that have settings."""
LAG_BOUNDS = (0, 1, 3, 7, 15, 31, 63, 127, 255, 511)
"""Inclusive upper bounds of the version lag buckets. One more bucket has no bound."""
BUDGET_BOUNDS = (0.1, 0.2, 0.3, 0.4, 0.5, 0.6, 0.7, 0.8, 0.9)
"""The same for the share of the daily budget that a device has used."""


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
        return bool(is_outage(self.connected_count, counts[Activity.UNREACHABLE], stopped_count))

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


def is_outage(connected_count: Any, unreachable_count: Any, stopped_count: Any) -> Any:
    """`GroupSummary.has_outage`, for numbers or arrays."""
    return (connected_count == 0) & (unreachable_count > stopped_count)


class LossSummary(msgspec.Struct, frozen=True):
    """The latest reports of a sample of the devices."""

    median: float
    median_version: int
    report_count: int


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
    site_count: int = 0
    """Sites with a device that is not revoked. See `LISTED_SITE_COUNT`."""
    outage_count: int = 0
    """Sites with an outage."""
    unshared_count: int = 0
    """Devices with sharing `none`, by their enrollment or their site."""
    spent_count: int = 0
    """Devices whose allowance of randomized updates is spent."""
    loss: LossSummary | None = None
    """None unless an own model's trainers report one."""

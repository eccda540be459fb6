"""Whether training is healthy, and if not, why and what to do.

The thresholds are those of deploy/prometheus/alerts.yml.
"""

from collections.abc import Iterator, Mapping, Sequence
from dataclasses import dataclass, field
from enum import IntEnum

from sparsefed.operations.cluster_status import ClusterStatus
from sparsefed.operations.device_index import OVER_BUDGET
from sparsefed.operations.device_status import DeviceState
from sparsefed.operations.fleet import FleetSummary
from sparsefed.operations.node import NodeStatus
from sparsefed.operations.presentation import format_time

_MINIMUM_FREE_BYTES = 5e9
_MAXIMUM_CLOCK_OFFSET_SECONDS = 10
_MAXIMUM_SILENT_SHARE = 0.3
_MAXIMUM_QUARANTINED_SHARE = 0.02
# After a round that is sealed early, the next version is due within two rounds.
_VERSION_ROUND_COUNT = 2


class Severity(IntEnum):
    NOTICE = 0
    WARNING = 1
    CRITICAL = 2

    @property
    def headline(self) -> str:
        return ("Training is healthy", "Training needs attention", "Training is not healthy")[self]


@dataclass(frozen=True)
class Finding:
    severity: Severity
    cause: str
    action: str
    query: Mapping[str, str] = field(default_factory=dict)
    """Of the page that has the details."""


def list_findings(status: ClusterStatus, fleet: FleetSummary | None) -> list[Finding]:
    """Return the findings, the most severe first."""
    findings = [
        *_check_rounds(status, fleet),
        *_check_model(status, fleet),
        *check_nodes(status.nodes),
        *(_check_devices(fleet) if fleet else ()),
    ]
    return sorted(findings, key=lambda finding: -finding.severity)


def check_nodes(nodes: Sequence[NodeStatus]) -> Iterator[Finding]:
    for node in nodes:
        if not node.is_reachable:
            action = "Start it, or check the network between the nodes."
            yield Finding(Severity.WARNING, f"{node.name} is unreachable.", action)
        elif node.unready_reason:
            cause = f"{node.name} is not ready: {node.unready_reason}."
            yield Finding(Severity.WARNING, cause, "If this lasts, read its log.")
        if node.disk_free_bytes is not None and node.disk_free_bytes < _MINIMUM_FREE_BYTES:
            cause = (
                f"{node.name} has less than {_MINIMUM_FREE_BYTES / 1e9:g} GB of free disk space."
            )
            yield Finding(Severity.WARNING, cause, "Free some, or enlarge the disk.")
        if abs(offset := node.clock_offset_seconds or 0) > _MAXIMUM_CLOCK_OFFSET_SECONDS:
            cause = f"The clock of {node.name} differs from this node's by {offset:+,.0f} s."
            yield Finding(Severity.WARNING, cause, "Repair NTP.")


def _check_rounds(status: ClusterStatus, fleet: FleetSummary | None) -> Iterator[Finding]:
    quorum = status.plan.quorum
    if status.leader is None:
        action = "An election takes seconds. If this lasts, read the logs of the nodes."
        yield Finding(Severity.CRITICAL, "No node leads the rounds.", action)
    if status.device_count == 0:
        action = "Run 'sparsefed enroll' or 'sparsefed provision'."
        yield Finding(Severity.CRITICAL, "No device is enrolled.", action)
    elif status.is_sealed:
        if status.deadline is not None and status.time > status.deadline:
            cause = f"Version {status.version + 1} is sealed, but was not published within a round."
            yield Finding(Severity.CRITICAL, cause, "Start all nodes, and read the leader's log.")
    elif status.settings.paused:
        yield Finding(Severity.WARNING, "Training is paused.", "Run 'sparsefed resume'.")
    elif quorum > status.device_count:
        devices = _format_device_count(status.device_count)
        cause = f"The quorum is {quorum:,}, but the fleet has {devices}."
        yield Finding(Severity.CRITICAL, cause, "Run 'sparsefed configure --quorum auto'.")
    elif status.aborted_count and status.staged_update_count < quorum and _is_version_late(status):
        yield _explain_aborts(status, fleet)


def _is_version_late(status: ClusterStatus) -> bool:
    limit_seconds = _VERSION_ROUND_COUNT * status.plan.round_seconds
    return status.version_time is None or status.time - status.version_time >= limit_seconds


def _explain_aborts(status: ClusterStatus, fleet: FleetSummary | None) -> Finding:
    since = f"since {format_time(status.version_time)}" if status.version_time else "yet"
    cause = (
        f"Rounds end without a quorum: no version {since}, with "
        f"{status.staged_update_count:,} of {status.plan.quorum:,} updates."
    )
    if fleet is None:
        return Finding(Severity.CRITICAL, cause, "Run 'sparsefed status --silent'.")
    states = fleet.total.states
    cause += f" Active devices: {states[DeviceState.ACTIVE]:,} of {sum(states.values()):,}."
    state = max((state for state in states if state != DeviceState.ACTIVE), key=states.__getitem__)
    active_share = states[DeviceState.ACTIVE] / max(sum(states.values()), 1)
    if states[state] and active_share * status.plan.cohort_size < status.plan.quorum:
        action = (
            f"Most of the others are {state.replace('_', ' ')}: restore them, or lower the quorum "
            "with 'sparsefed configure --quorum N'."
        )
        return Finding(Severity.CRITICAL, cause, action, {"condition": state})
    action = (
        "Read the diagnosis of an active device. If its updates are late, raise 'sparsefed "
        "configure --round-seconds N'."
    )
    return Finding(Severity.CRITICAL, cause, action, {"condition": DeviceState.ACTIVE})


def _check_model(status: ClusterStatus, fleet: FleetSummary | None) -> Iterator[Finding]:
    if status.is_worse_than_regression:
        yield Finding(
            Severity.CRITICAL,
            "The model is worse than most devices' own regression.",
            "Undo the last change of firmware or settings, or quarantine the affected devices. "
            f"Then run 'sparsefed rollback {status.last_good_version}'.",
        )
    elif fleet and (fleet.total.errors.mean_ratio or 0) > 1:
        yield Finding(
            Severity.WARNING,
            "The model's error exceeds that of persistence.",
            "If a few sites have a high error ratio, check their telemetry. If it rose at one "
            "version, run 'sparsefed rollback VERSION' with an earlier one.",
        )


def _check_devices(fleet: FleetSummary) -> Iterator[Finding]:
    states = fleet.total.states
    seen_count = fleet.total.device_count - states[DeviceState.NEVER_SEEN]
    if outages := sorted(name for name, site in fleet.sites.items() if site.has_outage):
        sites = f"{len(outages):,} sites" if len(outages) > 1 else f"the site {outages[0]}"
        yield Finding(
            Severity.NOTICE,
            f"No device checks in at {sites}.",
            "Check the uplink and the power.",
            {"view": "sites"} if len(outages) > 1 else {"site": outages[0]},
        )
    checks = (
        (
            DeviceState.SILENT,
            _MAXIMUM_SILENT_SHARE * seen_count,
            "missed a check-in",
            "If all sites are affected, check the load balancer and the device port.",
        ),
        (
            DeviceState.QUARANTINED,
            _MAXIMUM_QUARANTINED_SHARE * seen_count,
            "in quarantine",
            "Look for a common firmware or site. After a repair, run 'sparsefed release'.",
        ),
        (
            DeviceState.NEVER_SEEN,
            fleet.total.device_count - 1,
            "never checked in",
            "Check the agent, its credential and its route to the device port.",
        ),
    )
    for state, maximum_count, description, action in checks:
        if count := states[state]:
            severity = Severity.WARNING if count > maximum_count else Severity.NOTICE
            cause = f"{_format_device_count(count)} {description}."
            yield Finding(severity, cause, action, {"condition": state})
    if count := fleet.total.over_budget_count:
        yield Finding(
            Severity.NOTICE,
            f"{_format_device_count(count)} reached the daily budget.",
            "Training continues there on the next UTC day.",
            {"condition": OVER_BUDGET},
        )


def _format_device_count(count: int) -> str:
    return "1 device" if count == 1 else f"{count:,} devices"

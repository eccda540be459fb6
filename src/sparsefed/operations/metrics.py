"""Prometheus metrics. Every node exports the cluster-wide ones, so any node can be lost."""

import asyncio
import contextlib
from collections.abc import Iterable, Iterator, Mapping
from dataclasses import dataclass
from operator import attrgetter
from typing import Any

from aiohttp import hdrs, web
from prometheus_client import CONTENT_TYPE_PLAIN_0_0_4, generate_latest
from prometheus_client.core import CounterMetricFamily, GaugeMetricFamily, Metric

from sparsefed.coordinator.devices.totals.summary import FleetSummary
from sparsefed.coordinator.gateway.rejection_counts import (
    get_rejection_directory,
    read_rejection_counts,
)
from sparsefed.coordinator.gateway.request_metrics import collect_request_metrics
from sparsefed.coordinator.leader.loop import Leader
from sparsefed.coordinator.state.context import CoordinatorContext
from sparsefed.operations.authentication import TOKEN_READ_FAILED
from sparsefed.operations.cluster_status import ClusterStatus, read_cluster_status
from sparsefed.operations.fleet import FleetMonitor
from sparsefed.operations.health.activities import Severity
from sparsefed.operations.health.findings import Finding, list_findings
from sparsefed.operations.node import NodeInterface
from sparsefed.operations.rollouts.messages import RolloutStatus
from sparsefed.storage.metadata import MetadataUnavailableError

_PREFIX = "sparsefed_"
# The name, the documentation and the attribute of each gauge.
_NODE_GAUGES = (
    ("node_ready", "Whether the member is reachable and ready.", "is_ready"),
    ("node_clock_offset_seconds", "The member's clock minus this node's.", "clock_offset_seconds"),
    ("node_disk_free_bytes", "Free space in the member's data directory.", "disk_free_bytes"),
)
_TIER_GAUGES = (
    ("error_ratio", "Active devices' model error over persistence error.", "errors.mean_ratio"),
    ("used_bytes", "Bytes that all devices have used today.", "used_bytes"),
    ("maximum_used_bytes", "The most bytes that one device has used today.", "maximum_used_bytes"),
    ("mean_version_lag", "How many versions active devices are behind.", "mean_version_lag"),
)
_QUALITY_GAUGES = (
    ("gain", "1 minus active devices' model error over their regressions' error.", "gain"),
    ("onset_recall", "The share of surge onsets that were flagged.", "surges.onset_recall"),
    ("false_alarms_per_day", "False surge flags per device-day.", "surges.false_alarms_per_day"),
)


@dataclass(frozen=True)
class _Collector:
    metrics: list[Metric]

    def collect(self) -> list[Metric]:
        return self.metrics


class MetricsExporter:
    def __init__(
        self,
        context: CoordinatorContext,
        leader: Leader,
        node: NodeInterface,
        fleet: FleetMonitor,
    ) -> None:
        self._context = context
        self._leader = leader
        self._node = node
        self._fleet = fleet

    async def get_metrics(self, request: web.Request) -> web.Response:
        is_token_verified = not request.get(TOKEN_READ_FAILED)
        metrics = await self._read_cluster_metrics() if is_token_verified else []
        is_ready = self._node.get_unready_reason() is None
        metrics += [
            _create_gauge("metadata_up", "Whether this node can read metadata.", bool(metrics)),
            _create_gauge(
                "ready", "Whether this node has recovered and is not draining.", is_ready
            ),
        ]
        if is_token_verified:
            is_leading = self._leader.is_leading
            metrics += [
                _create_gauge("leader", "Whether this node is the leader.", is_leading),
                self._read_rejection_metric(),
                *collect_request_metrics(self._context.cache_directory),
            ]
        headers = {hdrs.CONTENT_TYPE: CONTENT_TYPE_PLAIN_0_0_4}
        return web.Response(body=generate_latest(_Collector(metrics)), headers=headers)

    def _read_rejection_metric(self) -> Metric:
        family = CounterMetricFamily(
            _PREFIX + "rejected_credentials",
            "Requests whose token, device secret or factory key was rejected.",
            labels=["reason"],
        )
        directory = get_rejection_directory(self._context.cache_directory)
        with contextlib.suppress(OSError):  # A partial sum would look like a reset of the counter.
            for reason, count in read_rejection_counts(directory).items():
                family.add_metric([reason], count)
        return family

    async def _read_cluster_metrics(self) -> list[Metric]:
        try:
            status, fleet = await asyncio.gather(
                read_cluster_status(self._context, self._node),
                self._fleet.get_summary(is_scrape=True),
            )
        except MetadataUnavailableError:
            return []
        metrics = [
            *_create_health_metrics(list_findings(status, fleet)),
            *_create_round_metrics(status),
            *_create_rollout_metrics(status.rollouts),
            *_create_gauges(_NODE_GAUGES, "node", {node.name: node for node in status.nodes}),
        ]
        return [*metrics, *_create_fleet_metrics(fleet)] if fleet else metrics


def _create_round_metrics(status: ClusterStatus) -> Iterator[Metric]:
    plan = status.plan
    gauges = [
        ("version", "The newest published version.", status.version),
        ("paused", "Whether training is paused.", status.settings.paused),
        ("merging", "Whether a sealed version waits for publication.", status.is_sealed),
        ("staged_updates", "Acknowledged updates of the open version.", status.staged_update_count),
        ("backup_needed", "Whether the backup is missing or outdated.", status.is_backup_needed),
        (
            "last_backup_timestamp_seconds",
            "The Unix time of the last complete backup's snapshot, or 0.",
            status.backup_time or 0,
        ),
        ("quorum", "The fewest updates that a version is built from.", plan.quorum),
        ("cohort_size", "The mean number of devices selected per round.", plan.cohort_size),
        ("round_seconds", "The time from a round's start to its deadline.", plan.round_seconds),
        ("daily_budget_bytes", "Each device's wire bytes per UTC day.", plan.daily_bytes),
        (
            "model_worse_than_regression",
            "Whether most devices report a larger error than that of their own regression.",
            status.is_worse_than_regression,
        ),
        (
            "last_good_version",
            "The newest version that devices have confirmed as good, or 0.",
            status.last_good_version or 0,
        ),
    ]
    yield from (_create_gauge(*gauge) for gauge in gauges)
    yield CounterMetricFamily(
        _PREFIX + "aborted_rounds", "Rounds that ended without quorum.", status.aborted_count
    )


def _create_rollout_metrics(status: RolloutStatus) -> Iterator[Metric]:
    rollout, serving = status.running, status.serving_version
    gauges = [
        (
            "serving_version",
            "The version that forecasts, except at pinned sites.",
            status.head_version if serving is None else serving,
        ),
        ("gate_on", "Whether the leader offers candidates.", status.gate_obstacle is None),
        (
            "candidate_version",
            "The running rollout's version, or 0.",
            rollout.candidate_version if rollout else 0,
        ),
        (
            "rollout_step_percent",
            "The share of the devices that use the candidate.",
            rollout.percent if rollout else 0,
        ),
    ]
    yield from (_create_gauge(*gauge) for gauge in gauges)
    estimates = rollout.evidence.estimates if rollout else ()
    yield _create_gauge_family(
        "rollout_excess_percent",
        "The candidate's excess over the serving version: in percent of its error, or of the rows.",
        {(item.metric, item.tier or "all"): item.mean for item in estimates},
        "metric",
        "tier",
    )
    family = CounterMetricFamily(_PREFIX + "rollouts", "Decided rollouts.", labels=["outcome"])
    family.add_metric(["promoted"], status.promoted_count)
    family.add_metric(["aborted"], status.aborted_count)
    yield family


def _create_health_metrics(findings: list[Finding]) -> Iterator[Metric]:
    names = ("condition", "severity", "alert", "advice", "node", "tier")
    label_sets = (
        {**finding._asdict(), **finding.labels, "severity": finding.severity.name.lower()}
        for finding in findings or [Finding("healthy", Severity.NOTICE, "", "")]
    )
    yield _create_gauge_family(
        "condition",
        "1 for each row of the health table that applies.",
        {tuple(labels.get(name, "") for name in names): 1 for labels in label_sets},
        *names,
    )


def _create_fleet_metrics(fleet: FleetSummary) -> Iterator[Metric]:
    tiers = fleet.tiers.items()
    yield _create_gauge(
        "retired_secrets",
        "Devices that have not exchanged their secret since the last rotation.",
        fleet.retired_secret_count,
    )
    yield _create_gauge("unshared_devices", "Devices with sharing none.", fleet.unshared_count)
    yield _create_gauge(
        "spent_devices", "Devices whose privacy allowance is spent.", fleet.spent_count
    )
    yield _create_gauge_family(
        "devices",
        "Enrolled devices.",
        {
            (tier, state): count
            for tier, group in tiers
            for state, count in group.state_counts.items()
        },
        "tier",
        "state",
    )
    yield _create_gauge_family(
        "device_faults",
        "Devices that reported the fault at their last check-in.",
        {(name,): count for name, count in fleet.fault_counts.items()},
        "fault",
    )
    yield from _create_gauges(_TIER_GAUGES, "tier", fleet.tiers)
    for name, documentation, attribute in _QUALITY_GAUGES:
        yield _create_gauge_family(name, documentation, {(): attrgetter(attribute)(fleet.total)})
        yield from _create_gauges([(f"site_{name}", documentation, attribute)], "site", fleet.sites)


def _create_gauges(
    gauges: Iterable[tuple[str, str, str]], label: str, subjects: Mapping[Any, object]
) -> Iterator[Metric]:
    """`subjects` maps each value of `label` to the object that has the gauges' attributes."""
    for name, documentation, attribute in gauges:
        samples = {(key,): attrgetter(attribute)(subject) for key, subject in subjects.items()}
        yield _create_gauge_family(name, documentation, samples, label)


def _create_gauge(name: str, documentation: str, value: float) -> Metric:
    return GaugeMetricFamily(_PREFIX + name, documentation, value)


def _create_gauge_family(
    name: str, documentation: str, samples: Mapping[Any, float | None], *labels: str
) -> Metric:
    """`samples` maps tuples of label values to values. Unknown values are omitted."""
    family = GaugeMetricFamily(_PREFIX + name, documentation, labels=labels)
    for label_values, value in samples.items():
        if value is not None:
            family.add_metric(list(map(str, label_values)), value)
    return family

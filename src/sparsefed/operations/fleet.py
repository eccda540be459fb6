"""Aggregates over all device records, refreshed at a bounded cost."""

import asyncio
import bisect
import time
from collections import Counter, defaultdict
from collections.abc import Callable

import msgspec
import structlog

from sparsefed.coordinator.state.cluster_secrets import read_secrets
from sparsefed.coordinator.state.context import CoordinatorContext
from sparsefed.coordinator.state.records import DeviceRecord, ErrorReports
from sparsefed.coordinator.state.view import ClusterView, read_view
from sparsefed.operations.device_index import DeviceIndex
from sparsefed.operations.device_status import (
    DeviceState,
    get_bytes_today,
    get_device_state,
    get_held_version,
    is_over_budget,
)
from sparsefed.operations.quality import Comparison, store_quality, update_model_health
from sparsefed.operations.registry import DEVICE_PAGE_SIZE, read_device_page
from sparsefed.protocol.faults import list_fault_names
from sparsefed.protocol.tiers import TIERS
from sparsefed.storage.metadata import MetadataUnavailableError
from sparsefed.version import format_version_code

LAG_BOUNDS = (0, 1, 3, 7, 15, 31, 63, 127, 255, 511)
"""Inclusive upper bounds of the version lag buckets. One more bucket has no bound."""
BUDGET_BOUNDS = (0.1, 0.2, 0.3, 0.4, 0.5, 0.6, 0.7, 0.8, 0.9)
"""The same for the share of the daily budget that a device has used."""

# A summary is reused for this multiple of its scan's duration, so scans take at most 5% of a core.
_REUSE_FACTOR = 20
# Prometheus asks every node for ever, so those scans take only about 0.5% of a core.
_SCRAPE_REUSE_SECONDS_PER_DEVICE = 0.004
_SCAN_WAIT_SECONDS = 3.0
_QUALITY_INTERVAL_SECONDS = 300.0

_logger = structlog.get_logger()


class GroupSummary(msgspec.Struct):
    """The devices of a tier or a site, or all devices. Revoked ones count only in `states`."""

    states: dict[DeviceState, int] = msgspec.field(
        default_factory=lambda: dict.fromkeys(DeviceState, 0)
    )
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

    @property
    def gain(self) -> float | None:
        ratio = self.regression_errors.mean_ratio
        return None if ratio is None else 1 - ratio

    @property
    def has_outage(self) -> bool:
        has_contact = self.states[DeviceState.ACTIVE] or self.states.get(DeviceState.BUSY)
        return self.states[DeviceState.SILENT] > 0 and not has_contact

    @property
    def device_count(self) -> int:
        return sum(self.states.values()) - self.states[DeviceState.REVOKED]

    @property
    def mean_version_lag(self) -> float | None:
        active_count = self.states[DeviceState.ACTIVE]
        return self.version_lag_sum / active_count if active_count else None

    def merge(self, other: "GroupSummary") -> None:
        for state, count in other.states.items():
            self.states[state] += count
        self.errors.merge(other.errors)
        self.used_bytes += other.used_bytes
        self.maximum_used_bytes = max(self.maximum_used_bytes, other.maximum_used_bytes)
        self.version_lag_sum += other.version_lag_sum
        self.regression_errors.merge(other.regression_errors)
        self.error_age_sum += other.error_age_sum
        self.over_budget_count += other.over_budget_count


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


class FleetMonitor:
    """Scans the device records on demand, one scan at a time, and stores the quality history."""

    def __init__(self, context: CoordinatorContext) -> None:
        self._context = context
        self._summary: FleetSummary | None = None
        self.index = DeviceIndex()
        """Of the same scan as the newest summary."""
        self._expiry_time = self._scrape_expiry_time = 0.0
        self._scan: asyncio.Task[None] | None = None

    async def get_summary(self) -> FleetSummary | None:
        """Return a recent summary. During a slow scan, return the previous one, if there is one."""
        if self._scan is None or (self._scan.done() and time.monotonic() >= self._expiry_time):
            self._scan = asyncio.create_task(self._refresh_summary())
        await asyncio.wait([self._scan], timeout=_SCAN_WAIT_SECONDS)
        return self._summary

    async def get_scraped_summary(self) -> FleetSummary | None:
        """Like `get_summary`, but accept a large fleet's summary that is a few minutes old."""
        if time.monotonic() < self._scrape_expiry_time:
            return self._summary
        return await self.get_summary()

    async def record_quality(self, is_leading: Callable[[], bool]) -> None:
        """Scan periodically on the leader, so that the history grows while nobody is watching."""
        try:
            while True:
                await asyncio.sleep(_QUALITY_INTERVAL_SECONDS)
                if is_leading():
                    await self.get_summary()
        finally:
            if self._scan:
                self._scan.cancel()

    async def _refresh_summary(self) -> None:
        metadata = self._context.metadata
        start_time = time.monotonic()
        try:
            view = await read_view(self._context)
            aggregator = _FleetAggregator(view, (await read_secrets(self._context)).generation)
            device_count = sum(view.control.device_counts.values())
            for first_number in range(0, device_count, DEVICE_PAGE_SIZE):
                for device in await read_device_page(metadata, first_number):
                    aggregator.add_device(device.record)
            self._summary, self.index = aggregator.create_summary(), aggregator.index
            self._expiry_time = start_time + _REUSE_FACTOR * (time.monotonic() - start_time)
            reuse_seconds = _SCRAPE_REUSE_SECONDS_PER_DEVICE * device_count
            self._scrape_expiry_time = start_time + min(reuse_seconds, _QUALITY_INTERVAL_SECONDS)
            await store_quality(metadata, aggregator.reports)
            await update_model_health(metadata, aggregator.comparisons)
        except MetadataUnavailableError as error:
            _logger.warning("fleet_scan_failed", error=str(error))


class _FleetAggregator:
    def __init__(self, view: ClusterView, secret_generation: int) -> None:
        self._secret_generation = secret_generation
        self._retired_secret_count = 0
        self._view = view
        self._groups: defaultdict[tuple[str, int], GroupSummary] = defaultdict(GroupSummary)
        self._lag_counts = [0] * (len(LAG_BOUNDS) + 1)
        self._budget_counts = [0] * (len(BUDGET_BOUNDS) + 1)
        self._fault_counts: Counter[str] = Counter()
        self._version_counts: Counter[int] = Counter()
        self._site_views = {site: view.select_site(site) for site in view.sites}
        self._maximum_budget_share = 0.0
        self.index = DeviceIndex()
        self.comparisons: list[Comparison] = []
        self.reports: defaultdict[int, defaultdict[int, ErrorReports]] = defaultdict(
            lambda: defaultdict(ErrorReports)
        )

    def add_device(self, record: DeviceRecord) -> None:
        view, contact = self._site_views.get(record.site, self._view), record.contact
        group = self._groups[record.site, record.tier]
        state = get_device_state(record, view)
        group.states[state] += 1
        has_spent_budget = is_over_budget(record, view)
        group.over_budget_count += has_spent_budget
        self.index.add_device(record, state, has_spent_budget)
        if record.secret_generation < self._secret_generation and not record.revoked:
            self._retired_secret_count += 1
        if contact is None or record.revoked:
            return
        used_bytes = max(get_bytes_today(record, view.clock.day))
        group.used_bytes += used_bytes
        group.maximum_used_bytes = max(group.maximum_used_bytes, used_bytes)
        used_share = used_bytes / view.control.plan.daily_bytes
        self._maximum_budget_share = max(self._maximum_budget_share, used_share)
        self._budget_counts[bisect.bisect_left(BUDGET_BOUNDS, used_share)] += 1
        lag = view.head.version - get_held_version(record, contact)
        self._lag_counts[bisect.bisect_left(LAG_BOUNDS, lag)] += 1
        self._version_counts[record.agent_version] += 1
        if record.faults:
            self._fault_counts.update(list_fault_names(record.faults))
        if report := record.error_report:
            self.reports[report.version][record.tier].add(report.percent)
        if state is DeviceState.ACTIVE:
            group.version_lag_sum += lag
            if report:
                group.errors.add(report.percent)
                group.error_age_sum += view.head.version - report.version
            if report and report.regression_percent is not None:
                group.regression_errors.add(report.regression_percent)
                self.comparisons.append(Comparison(report.version, report.regression_percent > 100))

    def create_summary(self) -> FleetSummary:
        total = GroupSummary()
        tiers = {tier: GroupSummary() for tier in TIERS}
        sites: defaultdict[str, GroupSummary] = defaultdict(GroupSummary)
        for (site, tier), group in self._groups.items():
            for summary in (total, tiers[tier], sites[site]):
                summary.merge(group)
        return FleetSummary(
            time=self._view.convert_to_utc(self._view.time),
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
            retired_secret_count=self._retired_secret_count,
        )

"""Decides when operators' requests need another scan of the fleet, and stores its quality."""

import asyncio
import math
import time
from collections.abc import Callable
from contextlib import suppress

import structlog

from sparsefed.coordinator.devices.totals.scan import SAMPLE_SIZE, FleetScan
from sparsefed.coordinator.devices.totals.scanner import COMPILED_DEVICE_COUNT, FleetScanner
from sparsefed.coordinator.devices.totals.summary import FleetSummary
from sparsefed.coordinator.state.context import CoordinatorContext
from sparsefed.coordinator.state.view import read_view
from sparsefed.operations.quality import (
    Comparison,
    prune_quality,
    store_quality,
    update_model_health,
)
from sparsefed.storage.hedging import discard_outcome
from sparsefed.storage.metadata import MetadataUnavailableError

# A scan is reused for this multiple of its duration, so scans take at most 5% of a core.
_REUSE_FACTOR = 20
# An operator's request gets no older totals than this, unless a scan takes half as long.
_MAXIMUM_AGE_SECONDS = 8.0
# A fleet of this size is scanned for every request, so that a command's effect shows at once.
_SMALL_DEVICE_COUNT = 1000
# Prometheus asks every node for ever, so those scans take only about 0.5% of a core.
_SCRAPE_REUSE_SECONDS_PER_DEVICE = 0.004
# Storing the reports of a full sample blocks the event loop for about 0.2 s.
_SAMPLE_STORE_SECONDS = 60.0
_SCAN_WAIT_SECONDS = 3.0
# After a scan that took longer, a request gets its totals at once, up to this age.
_SLOW_SCAN_SECONDS, _MAXIMUM_SLOW_AGE_SECONDS = 2.0, 30.0
_ID_WAIT_SECONDS = 1.0
# Monitoring must get the last scan without a quorum too.
_ERASURE_READ_SECONDS = 0.5
_GROWTH_CHECK_SECONDS = 15.0
_QUALITY_INTERVAL_SECONDS = 300.0

_logger = structlog.get_logger()


class FleetMonitor:
    def __init__(self, context: CoordinatorContext, scanner: FleetScanner) -> None:
        self.context = context
        self._scanner = scanner
        self._stored_scan: FleetScan | None = None
        self._store_time = -math.inf
        self._erasure_revision = 0
        self._task: asyncio.Task[None] | None = None
        self._id_task: asyncio.Task[None] | None = None

    async def get_scan(self, reuse_seconds_per_device: float = 0.0) -> FleetScan | None:
        """Return a recent scan. During a slow one, return the previous one, if there is one."""
        with suppress(MetadataUnavailableError, TimeoutError):
            async with asyncio.timeout(_ERASURE_READ_SECONDS):
                self._erasure_revision = await self._scanner.read_erasure_revision()
        for _ in range(2):  # A running scan may have begun before the erasure.
            if self._task is None or self._task.done():
                self._task = asyncio.create_task(self._refresh_scan(reuse_seconds_per_device))
            task = self._task
            if self._names_erased_sites() or not self._has_recent_slow_scan():
                await asyncio.wait([task], timeout=_SCAN_WAIT_SECONDS)
            if not self._names_erased_sites():
                return self._scanner.latest
            if not task.done():
                break
        return None

    async def get_summary(self, is_scrape: bool = False) -> FleetSummary | None:
        """A scrape accepts a large fleet's summary that is a few minutes old."""
        scan = await self.get_scan(_SCRAPE_REUSE_SECONDS_PER_DEVICE if is_scrape else 0.0)
        return scan.summary if scan else None

    async def read_ids(self, scan: FleetScan) -> bool:
        """Return whether a search covers all IDs of `scan`. If not, reading them continues."""
        if self._id_task is None or self._id_task.done():
            self._id_task = asyncio.create_task(self._scanner.read_ids(scan))
            self._id_task.add_done_callback(discard_outcome)
        await asyncio.wait([self._id_task], timeout=_ID_WAIT_SECONDS)
        return scan.directory.id_count >= scan.device_count

    async def prepare_scans(self) -> None:
        """Scan a large fleet before anybody asks, because a first scan takes much longer."""
        while True:
            await asyncio.sleep(_GROWTH_CHECK_SECONDS)
            with suppress(MetadataUnavailableError):
                count = sum((await read_view(self.context)).control.device_counts.values())
                scanned_count = self._scanner.latest.device_count if self._scanner.latest else 0
                if count >= COMPILED_DEVICE_COUNT and count > 1.25 * scanned_count:
                    await self.get_scan()

    async def record_quality(self, is_leading: Callable[[], bool]) -> None:
        """Scan periodically on the leader, so that the history grows while nobody is watching."""
        try:
            while True:
                await asyncio.sleep(_QUALITY_INTERVAL_SECONDS)
                if is_leading():
                    await self.get_scan()
                    await self._prune_quality()
        finally:
            for task in filter(None, [self._task, self._id_task]):
                task.cancel()

    async def _prune_quality(self) -> None:
        if (scan := self._stored_scan) is None:
            return
        version, revision = scan.view.head.version, max(scan.view.revisions)
        try:
            await prune_quality(self.context.model, version, scan.device_percents, revision)
        except MetadataUnavailableError as error:
            _logger.warning("fleet_scan_failed", error=str(error))

    def _names_erased_sites(self) -> bool:
        """Return whether the scanner's last scan is from before the last erasure."""
        return self._scanner.erasure_revision < self._erasure_revision

    def _has_recent_slow_scan(self) -> bool:
        scanner = self._scanner
        return (
            scanner.latest is not None
            and scanner.latest.device_count >= COMPILED_DEVICE_COUNT
            and scanner.end_time - scanner.start_time > _SLOW_SCAN_SECONDS
            and time.monotonic() < scanner.start_time + _MAXIMUM_SLOW_AGE_SECONDS
        )

    def _find_reusable_scan(self, reuse_seconds_per_device: float) -> FleetScan | None:
        scanner = self._scanner
        device_count = scanner.latest.device_count if scanner.latest else 0
        duration = scanner.end_time - scanner.start_time
        reuse_seconds = max(
            min(_REUSE_FACTOR * duration, max(_MAXIMUM_AGE_SECONDS, 2 * duration)),
            min(reuse_seconds_per_device * device_count, _QUALITY_INTERVAL_SECONDS),
        )
        is_recent = time.monotonic() < scanner.start_time + reuse_seconds
        is_recent &= not self._names_erased_sites()
        return scanner.latest if is_recent and device_count > _SMALL_DEVICE_COUNT else None

    async def _refresh_scan(self, reuse_seconds_per_device: float) -> None:
        try:
            scan = self._find_reusable_scan(reuse_seconds_per_device)
            scan = scan or await self._scanner.scan(await read_view(self.context))
            is_recent = time.monotonic() < self._store_time + _SAMPLE_STORE_SECONDS
            if scan is not self._stored_scan and not (
                is_recent and scan.device_count > SAMPLE_SIZE
            ):
                await self._store_quality(scan)
                self._stored_scan, self._store_time = scan, time.monotonic()
        except MetadataUnavailableError as error:
            _logger.warning("fleet_scan_failed", error=str(error))

    async def _store_quality(self, scan: FleetScan) -> None:
        is_forecaster = "forecaster" in self.context.manifest.attributes
        comparisons = [
            Comparison(
                report.version,
                report.regression_percent > 100,
                may_be_untrained=is_forecaster and report.percent <= 100,
                is_tied=report.regression_percent == 100,
            )
            for report in scan.active_reports
            if report.regression_percent is not None
        ]
        # Earlier reports would make the first ones after a rollback look like another failure.
        later = [item for item in comparisons if item.version >= scan.rollback_version]
        revision = max(scan.view.revisions)
        await store_quality(self.context.model, scan.reports, scan.device_percents, revision)
        comparisons = later or comparisons
        await update_model_health(self.context.model, comparisons, scan.untrained_version)

"""Reads the summary rows of all devices, one scan at a time."""

import asyncio
import math
import time
from collections import deque
from collections.abc import Callable
from functools import partial
from statistics import median_low
from typing import Any, TypeVar

import numpy as np
from numpy.typing import NDArray

from sparsefed.coordinator.devices.erasure import LAST_ERASURE_KEY
from sparsefed.coordinator.devices.table import RecordTable, TableUnavailableError
from sparsefed.coordinator.devices.totals import kernel
from sparsefed.coordinator.devices.totals.directory import DeviceDirectory
from sparsefed.coordinator.devices.totals.scan import SAMPLE_SIZE, FleetScan
from sparsefed.coordinator.devices.totals.summary import LossSummary
from sparsefed.coordinator.models.records import Head
from sparsefed.coordinator.state.cluster_secrets import read_secrets
from sparsefed.coordinator.state.context import CoordinatorContext
from sparsefed.coordinator.state.surges import AlarmSums
from sparsefed.coordinator.state.view import ClusterView

ResultT = TypeVar("ResultT")

COMPILED_DEVICE_COUNT = 150_000
"""From here on, three scans in Python take as long as compiling: about 5 s."""
# A page occupies the event loop, which the leader shares, for about 15 ms.
_PAGE_SIZE, _COMPILED_PAGE_SIZE = 1024, 32_768
# The alarm counts of a sampled fleet take most of a second to read, and cover a week.
_ALARM_REUSE_SECONDS = 300.0
_POLL_WAIT_SECONDS = 2.0
_POLL_EXPIRY_SECONDS = 60.0


class FleetScanner:
    """Whoever asks for a scan refreshes `latest` for all other readers of this node."""

    def __init__(self, context: CoordinatorContext) -> None:
        self.context = context
        self._lock = asyncio.Lock()
        self._polled_task: asyncio.Task[FleetScan] | None = None
        self._polled_end_time = 0.0
        self._searched_version = self._rollback_version = self._reset_version = 0
        self._directory = DeviceDirectory()
        self._alarms: tuple[FleetScan | None, float, AlarmSums] = None, -math.inf, AlarmSums()
        self.latest: FleetScan | None = None
        self.start_time = self.end_time = 0.0
        """The monotonic times of `latest`."""
        self.erasure_revision = 0
        """`read_erasure_revision` at the start of `latest`."""

    async def read_erasure_revision(self) -> int:
        (entry,) = await self.context.metadata.read([LAST_ERASURE_KEY])
        return entry.revision if entry else 0

    async def poll_scan(self, view: ClusterView) -> FleetScan | None:
        """Like `scan`, but a long scan continues in the background, and a later call returns it."""
        task = self._polled_task
        has_expired = time.monotonic() > self._polled_end_time + _POLL_EXPIRY_SECONDS
        if task is None or (task.done() and not task.exception() and has_expired):
            task = self._polled_task = asyncio.create_task(self._run_polled_scan(view))
            # A simulated clock waits for the leader, so that a run does not depend on real time.
            await asyncio.wait([task], timeout=None if view.clock.window else _POLL_WAIT_SECONDS)
        if not task.done():
            return None
        self._polled_task = None
        return task.result()

    async def scan(self, view: ClusterView) -> FleetScan:
        """Read every row, and classify it at the time and with the settings of `view`."""
        async with self._lock:
            start_time, context, head = time.monotonic(), self.context, view.head
            erasure_revision = await self.read_erasure_revision()
            generation = (await read_secrets(context)).generation
            rollback_version = await self._find_rollback_version(head)
            untrained_version = max(self._reset_version, head.version - head.model_age)
            header = await context.log.read(RecordTable.read_header)
            if header.load_id != self._directory.load_id:
                self._directory = DeviceDirectory(header.load_id)
            scan = FleetScan(view, self._directory, generation, rollback_version, untrained_version)
            if scan.device_count < COMPILED_DEVICE_COUNT:
                await self._add_devices(scan, _PAGE_SIZE, kernel.add_rows_in_python)
            else:
                add_rows = await asyncio.to_thread(kernel.compile_kernel)
                await asyncio.to_thread(scan.prepare_kernel, add_rows)
                await self._add_devices(scan, _COMPILED_PAGE_SIZE, add_rows)
            if "forecaster" not in context.manifest.attributes:
                scan.loss = await self._read_loss(scan)
            self.latest, self.start_time, self.end_time = scan, start_time, time.monotonic()
            self.erasure_revision = erasure_revision
            return scan

    async def read_alarm_sums(self, scan: FleetScan) -> AlarmSums:
        """Return those of the sampled devices of `scan`."""
        last_scan, last_time, sums = self._alarms
        is_recent = time.monotonic() < last_time + _ALARM_REUSE_SECONDS
        if scan is not last_scan and not (is_recent and scan.device_count > SAMPLE_SIZE):
            numbers, sums = scan.list_surge_reporters(), AlarmSums()
            for start in range(0, len(numbers), _PAGE_SIZE):
                page = await self.context.devices.read_optional(numbers[start : start + _PAGE_SIZE])
                for device in filter(None, page):
                    sums.add_report(device.record.progress.surge_report, scan.view.clock.day)
            self._alarms = scan, time.monotonic(), sums
        return sums

    async def read_ids(self, scan: FleetScan) -> None:
        """Let `scan.index` search all IDs. Each is read only once."""
        directory = scan.directory
        while (count := min(scan.device_count - directory.id_count, 16 * _PAGE_SIZE)) > 0:
            await self._read_table(directory, partial(directory.add_ids, count=count))

    async def _read_loss(self, scan: FleetScan) -> LossSummary | None:
        devices = await self.context.devices.read_optional(scan.sample_devices(_PAGE_SIZE))
        reports = [
            report
            for device in filter(None, devices)
            if (report := device.record.progress.loss_report)
            and scan.view.head.model_version <= report.version <= scan.view.head.version
        ]
        if not reports:
            return None
        return LossSummary(
            median_low(report.loss for report in reports),
            median_low(report.version for report in reports),
            len(reports),
        )

    async def _add_devices(self, scan: FleetScan, page_size: int, add_rows: kernel.Kernel) -> None:
        def read_page(table: RecordTable, start: int) -> tuple[NDArray[Any], NDArray[np.uint32]]:
            numbers = range(start, min(start + page_size, scan.device_count))
            rows = self.context.devices.summarize_records(table, numbers)
            sites = scan.directory.find_sites(table, start, rows)
            if minimum_tier := scan.view.control.settings.minimum_tier:
                sites[rows["tier"] < minimum_tier] = kernel.REPLACED_SITE  # They count nowhere.
            return rows, sites

        if self.context.default_context:  # Its rows are computed in the event loop.
            page_size = _PAGE_SIZE

        # The compiled kernel releases the GIL, and takes over twice as long as reading a page.
        parts = [] if add_rows is kernel.add_rows_in_python else [scan, scan.create_part()]
        additions: deque[asyncio.Future[None]] = deque()
        for index, start in enumerate(range(0, scan.device_count, page_size)):
            rows, sites = await self._read_table(scan.directory, partial(read_page, start=start))
            if not parts:
                scan.add_rows(start, rows, sites, add_rows)
                continue
            if len(additions) == len(parts):
                await additions.popleft()
            add_page = partial(parts[index % len(parts)].add_rows, start, rows, sites, add_rows)
            additions.append(asyncio.get_running_loop().run_in_executor(None, add_page))
        await asyncio.gather(*additions)
        for part in parts[1:]:
            scan.merge_part(part)

    async def _read_table(
        self, directory: DeviceDirectory, read: Callable[[RecordTable], ResultT]
    ) -> ResultT:
        """Yield to the event loop, and read the table of `directory` without the log's tail."""

        def read_same_table(table: RecordTable) -> ResultT:
            if table.read_header().load_id != directory.load_id:
                raise TableUnavailableError("the device table was rebuilt during a scan")
            return read(table)

        await asyncio.sleep(0)
        position = self.context.log.table.get_position()
        return await self.context.log.read(read_same_table, position.batch_id if position else 0)

    async def _run_polled_scan(self, view: ClusterView) -> FleetScan:
        scan = await self.scan(view)
        self._polled_end_time = self.end_time  # Other scans advance `end_time` too.
        return scan

    async def _find_rollback_version(self, head: Head) -> int:
        """Return the version of the newest rollback, or 0."""
        first_version = max(self._searched_version + 1, head.oldest_version)
        for record in await self.context.model.read_versions(first_version, head.version):
            if record.rollback_target is not None:
                self._rollback_version = record.version
                if record.rollback_target == 0:
                    self._reset_version = record.version
                elif record.rollback_target < self._reset_version:
                    self._reset_version = 0
        self._searched_version = head.version
        return self._rollback_version

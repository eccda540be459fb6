"""Reads all device records, one scan at a time."""

import asyncio
import time

from sparsefed.coordinator.devices.totals.summary import FleetScan
from sparsefed.coordinator.models.records import Head
from sparsefed.coordinator.state.cluster_secrets import read_secrets
from sparsefed.coordinator.state.context import CoordinatorContext
from sparsefed.coordinator.state.view import ClusterView

# A page occupies the event loop, which the leader shares, for about 15 ms.
_PAGE_SIZE = 1024
_POLL_WAIT_SECONDS = 2.0
_POLL_EXPIRY_SECONDS = 60.0


class FleetScanner:
    """Whoever asks for a scan refreshes `latest` for all other readers of this node."""

    def __init__(self, context: CoordinatorContext) -> None:
        self._context = context
        self._lock = asyncio.Lock()
        self._polled_task: asyncio.Task[FleetScan] | None = None
        self._polled_end_time = 0.0
        self._searched_version = self._rollback_version = self._reset_version = 0
        self.latest: FleetScan | None = None
        self.start_time = self.end_time = 0.0
        """The monotonic times of `latest`."""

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
        """Read every record, and classify it at the time and with the settings of `view`."""
        async with self._lock:
            start_time = time.monotonic()
            generation = (await read_secrets(self._context)).generation
            scan = FleetScan(view, generation, await self._find_rollback_version(view.head))
            scan.untrained_version = max(
                self._reset_version, view.head.version - view.head.model_age
            )
            for start in range(0, sum(view.control.device_counts.values()), _PAGE_SIZE):
                for record in await self._context.devices.scan_range(
                    range(start, start + _PAGE_SIZE)
                ):
                    scan.add_device(record)
            self.latest, self.start_time, self.end_time = scan, start_time, time.monotonic()
            return scan

    async def _run_polled_scan(self, view: ClusterView) -> FleetScan:
        scan = await self.scan(view)
        self._polled_end_time = self.end_time  # Other scans advance `end_time` too.
        return scan

    async def _find_rollback_version(self, head: Head) -> int:
        """Return the version of the newest rollback, or 0."""
        first_version = max(self._searched_version + 1, head.oldest_version)
        for record in await self._context.model.read_versions(first_version, head.version):
            if record.rollback_target is not None:
                self._rollback_version = record.version
                if record.rollback_target == 0:
                    self._reset_version = record.version
                elif record.rollback_target < self._reset_version:
                    self._reset_version = 0
        self._searched_version = head.version
        return self._rollback_version

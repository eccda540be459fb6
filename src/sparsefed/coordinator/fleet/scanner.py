"""Reads all device records, one scan at a time."""

import asyncio
import time

from sparsefed.coordinator.fleet.summary import FleetScan
from sparsefed.coordinator.state.cluster_secrets import read_secrets
from sparsefed.coordinator.state.context import CoordinatorContext
from sparsefed.coordinator.state.records import DeviceRecord, decode_value, get_device_key
from sparsefed.coordinator.state.view import ClusterView

# A page occupies the event loop, which the leader shares, for about 15 ms.
_PAGE_SIZE = 1024


class FleetScanner:
    """Whoever asks for a scan refreshes `latest` for all other readers of this node."""

    def __init__(self, context: CoordinatorContext) -> None:
        self._context = context
        self._lock = asyncio.Lock()
        self.latest: FleetScan | None = None
        self.start_time = self.end_time = 0.0
        """The monotonic times of `latest`."""

    async def scan(self, view: ClusterView) -> FleetScan:
        """Read every record, and classify it at the time and with the settings of `view`."""
        async with self._lock:
            start_time = time.monotonic()
            scan = FleetScan(view, (await read_secrets(self._context)).generation)
            for start in range(0, sum(view.control.device_counts.values()), _PAGE_SIZE):
                # A limit would not do: etcd visits every key up to the range's end to count them.
                keys = get_device_key(start), get_device_key(start + _PAGE_SIZE)
                for entry in await self._context.metadata.read_range(*keys):
                    scan.add_device(decode_value(DeviceRecord, entry.value))
            self.latest, self.start_time, self.end_time = scan, start_time, time.monotonic()
            return scan

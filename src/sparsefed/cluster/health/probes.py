"""Measures the latency of a node's disk, and of its links to other nodes."""

import asyncio
import math
import os
import time
from abc import ABC, abstractmethod
from collections import deque
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path

import msgspec

from sparsefed.cluster.health.comparison import SLOW_SECONDS, HealthReport, HealthRequest
from sparsefed.storage.blob_transport import Address, BlobClient, Frame, FrameType
from sparsefed.storage.blobs import BlobUnavailableError

_TIMEOUT_SECONDS = 5.0
_REPEAT_SECONDS = 0.003
_STALL_WINDOW_SECONDS = 2.0
_MINIMUM_STALL_SHARE = 0.04
_ROUND_TRIP_COUNT = 256


class Probe(ABC):
    """Times an operation, of which at most one is in progress."""

    def __init__(self) -> None:
        self.is_repeating = False
        """Whether each operation follows the previous one without a call of `start_operation`."""
        self._task: asyncio.Task[None] | None = None
        self._start_time = math.inf
        self._last_seconds = 0.0

    def start_operation(self, tasks: asyncio.TaskGroup) -> None:
        if self._task is None or self._task.done():
            self._task = tasks.create_task(self._time_operations())

    def get_seconds(self) -> float:
        """Return the duration of the last operation, or the age of an older one in progress."""
        return max(self._last_seconds, time.monotonic() - self._start_time)

    @abstractmethod
    async def _run_operation(self) -> None: ...

    async def _time_operations(self) -> None:
        while True:
            self._start_time = time.monotonic()
            try:
                await self._run_operation()
                self._last_seconds = time.monotonic() - self._start_time
            except BlobUnavailableError:
                self._last_seconds, self.is_repeating = _TIMEOUT_SECONDS, False
            self._start_time = math.inf
            if not self.is_repeating:
                return
            await asyncio.sleep(_REPEAT_SECONDS)


class DiskProbe(Probe):
    def __init__(self, path: Path) -> None:
        super().__init__()
        self._path = path
        # Blob writes can occupy all threads of the default executor.
        self._executor = ThreadPoolExecutor(1, "disk-probe")

    async def _run_operation(self) -> None:
        await asyncio.get_running_loop().run_in_executor(self._executor, self._write_byte)

    def _write_byte(self) -> None:
        # A disk that fails is not slow, and the stores report its errors.
        with suppress(OSError), self._path.open("r+b" if self._path.exists() else "wb", 0) as file:
            file.write(b"\0")
            os.fdatasync(file)


class PeerProbe(Probe):
    """With `adopts_baseline`, round trips that the peer has stored for `link` count too."""

    def __init__(
        self,
        client: BlobClient,
        address: Address,
        link: str,
        shortest_seconds: float,
        adopts_baseline: bool,
    ) -> None:
        super().__init__()
        self.has_devices = False
        self._link, self._adopts_baseline = link, adopts_baseline
        self.shortest_seconds = shortest_seconds
        self._client = client
        self._address = address
        self._report: HealthReport | None = None
        self._report_time = 0.0
        self._round_trips: deque[tuple[float, float]] = deque(maxlen=_ROUND_TRIP_COUNT)
        """The end time and the duration of each."""

    def find_report(self, maximum_age_seconds: float) -> HealthReport | None:
        return self._report if time.monotonic() - self._report_time <= maximum_age_seconds else None

    def count_stalls(self) -> int:
        """Return the number of recent round trips that were much longer, unless they are rare."""
        oldest_time = time.monotonic() - _STALL_WINDOW_SECONDS
        durations = [seconds for end_time, seconds in self._round_trips if end_time > oldest_time]
        limit_seconds = min(durations, default=0.0) + SLOW_SECONDS
        count = sum(seconds > limit_seconds for seconds in durations)
        return count if count >= _MINIMUM_STALL_SHARE * len(durations) else 0

    async def _run_operation(self) -> None:
        baseline_seconds = None if math.isinf(self.shortest_seconds) else self.shortest_seconds
        body = msgspec.json.encode(HealthRequest(self.has_devices, self._link, baseline_seconds))
        request = Frame(FrameType.HEALTH, body=body)
        try:
            response = await self._client.request(self._address, request, _TIMEOUT_SECONDS)
        except BlobUnavailableError:
            self._report = None
            raise
        self._report = msgspec.json.decode(response, type=HealthReport)
        self._report_time = time.monotonic()
        seconds = self._report_time - self._start_time
        self._round_trips.append((self._report_time, seconds))
        if self._adopts_baseline and self._report.known_baseline_seconds is not None:
            seconds = min(seconds, self._report.known_baseline_seconds)
        self.shortest_seconds = min(self.shortest_seconds, seconds)


def read_link_counts() -> tuple[int, int, int]:
    """Return the received bytes, sent bytes and packets of the interfaces, except loopback."""
    lines = Path("/proc/net/dev").read_bytes().splitlines()[2:]
    rows = [line.rpartition(b":")[2].split() for line in lines if line.split()[0] != b"lo:"]
    packet_count = sum(int(row[1]) + int(row[9]) for row in rows)
    return sum(int(row[0]) for row in rows), sum(int(row[8]) for row in rows), packet_count


def read_segment_counts() -> tuple[int, int]:
    """Return how many TCP segments the machine has sent, and how many it has retransmitted."""
    lines = Path("/proc/net/snmp").read_text("ascii").splitlines()
    names, values = (line.split() for line in lines if line.startswith("Tcp:"))
    return int(values[names.index("OutSegs")]), int(values[names.index("RetransSegs")])

"""Bounds the memory of a gateway's uploads, and keeps slow uploads from holding all of it."""

import asyncio
import contextlib
import time
from collections.abc import AsyncIterator

from sparsefed.coordinator.gateway.http_connection import HttpConnection, RequestHead

# An eviction wastes the bytes that the device has sent, so in a burst new uploads are refused.
_MINIMUM_EVICTION_AGE_SECONDS = 5.0
# The oldest uploads keep this share of the buffer, or under overload no slow one would finish.
_PROTECTED_SHARE = 0.5


class BufferFullError(Exception):
    """The upload was refused or evicted before its payload had arrived."""


class UploadBuffer:
    def __init__(self) -> None:
        self._sizes: dict[asyncio.Timeout, int] = {}
        self._total_bytes = 0
        # The start times of the uploads whose payloads are incomplete, oldest first.
        self._start_times: dict[asyncio.Timeout, float] = {}

    @contextlib.asynccontextmanager
    async def receive_payload(
        self, connection: HttpConnection, head: RequestHead, size: int, limit_bytes: int
    ) -> AsyncIterator[bytes]:
        """Yield the payload, which counts toward `limit_bytes` until the context exits."""
        while self._total_bytes >= limit_bytes:
            self._evict_upload(_PROTECTED_SHARE * limit_bytes)
        connection.request_payload(head)
        timeout = asyncio.timeout(None)
        self._sizes[timeout], self._start_times[timeout] = size, time.monotonic()
        self._total_bytes += size
        try:
            async with timeout:
                payload = await connection.read_body(size)
            self._start_times.pop(timeout, None)
            yield payload
        except TimeoutError:
            if timeout.expired():
                raise BufferFullError from None
            raise
        finally:
            self._release_upload(timeout)

    def _evict_upload(self, protected_bytes: float) -> None:
        latest_start_time = time.monotonic() - _MINIMUM_EVICTION_AGE_SECONDS
        for timeout, start_time in self._start_times.items():
            if start_time > latest_start_time:
                break
            if protected_bytes <= 0:
                self._release_upload(timeout)
                timeout.reschedule(0)
                return
            protected_bytes -= self._sizes[timeout]
        raise BufferFullError

    def _release_upload(self, timeout: asyncio.Timeout) -> None:
        self._start_times.pop(timeout, None)
        self._total_bytes -= self._sizes.pop(timeout, 0)

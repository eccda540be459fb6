"""Bounds the memory of a gateway's uploads, and keeps slow uploads from holding all of it."""

import time
from collections.abc import Callable, Hashable
from typing import Generic, TypeVar

UploadT = TypeVar("UploadT")

# An eviction wastes the bytes that the device has sent, so in a burst new uploads are refused.
_MINIMUM_EVICTION_AGE_SECONDS = 5.0
# The oldest uploads keep this share of the buffer, or under overload no slow one would finish.
_PROTECTED_SHARE = 0.5


class BufferFullError(Exception):
    """The upload was refused or evicted before its payload had arrived."""


class UploadBuffer(Generic[UploadT]):
    def __init__(self, on_eviction: Callable[[UploadT, BufferFullError], None]) -> None:
        self._on_eviction = on_eviction
        self._sizes: dict[UploadT, int] = {}
        self._total_bytes = 0
        # The start times of the uploads whose payloads are incomplete, oldest first.
        self._start_times: dict[UploadT, float] = {}
        self._expected_sizes: dict[Hashable, int] = {}
        self._expected_bytes = 0

    def expect_upload(self, connection: Hashable, size: int) -> None:
        """Record the `size` of an upload that is yet to start on `connection`, or 0 for none."""
        self._expected_bytes += size - self._expected_sizes.pop(connection, 0)
        if size:
            self._expected_sizes[connection] = size

    def count_demand_bytes(self) -> int:
        """Return the size of the uploads in progress, and of the expected ones."""
        return self._total_bytes + self._expected_bytes

    def add_upload(self, upload: UploadT, size: int, limit_bytes: int) -> None:
        """Count `size` toward `limit_bytes` until `release_upload`, or raise BufferFullError."""
        while self._total_bytes >= limit_bytes:
            self._evict_upload(_PROTECTED_SHARE * limit_bytes)
        self._sizes[upload], self._start_times[upload] = size, time.monotonic()
        self._total_bytes += size

    def mark_complete(self, upload: UploadT) -> None:
        del self._start_times[upload]

    def release_upload(self, upload: UploadT) -> None:
        self._start_times.pop(upload, None)
        self._total_bytes -= self._sizes.pop(upload, 0)

    def _evict_upload(self, protected_bytes: float) -> None:
        latest_start_time = time.monotonic() - _MINIMUM_EVICTION_AGE_SECONDS
        for upload, start_time in self._start_times.items():
            if start_time > latest_start_time:
                break
            if protected_bytes <= 0:
                self.release_upload(upload)
                self._on_eviction(upload, BufferFullError())
                return
            protected_bytes -= self._sizes[upload]
        raise BufferFullError

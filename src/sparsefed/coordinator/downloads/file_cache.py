"""A bounded cache on disk through which a node's processes share expensive results."""

import asyncio
import contextlib
from collections.abc import Awaitable, Callable
from pathlib import Path

import xxhash

from sparsefed.storage.file_locks import acquire_lock

_MAXIMUM_BYTES = 512 << 20
_MAXIMUM_FILE_COUNT = 512
# Listing the directory costs as much as computing a result, so a process lists it only after it
# has written this share of a limit.
_EVICTION_SHARE = 1 / 16
_CHECKSUM_BYTES = 16
_LOCK_POLL_SECONDS = 0.01
# The lock's holder may be paused, or wait for a slow read. A repeated computation is harmless.
_LOCK_TIMEOUT_SECONDS = 2.0


class FileCache:
    """Files are checksummed instead of synced: a torn one is recomputed."""

    def __init__(self, directory: Path) -> None:
        self._directory = directory
        self._written_share = 1.0

    async def read_or_compute(self, name: str, compute: Callable[[], Awaitable[bytes]]) -> bytes:
        """Return the content for `name`. One process computes it while the others wait."""
        try:
            self._directory.mkdir(parents=True, exist_ok=True)
            file = (self._directory / name).open("a+b", buffering=0)
        except OSError:  # A full disk must not stop downloads.
            return await compute()
        with file:
            try:
                await asyncio.wait_for(
                    acquire_lock(file, _LOCK_POLL_SECONDS), _LOCK_TIMEOUT_SECONDS
                )
                file.seek(0)
                checksum, content = file.read(_CHECKSUM_BYTES), file.readall()
            except OSError:  # Includes TimeoutError.
                checksum = None
            if checksum is None:
                return await compute()
            if checksum != _compute_checksum(name, content):
                content = await compute()
                with contextlib.suppress(OSError):
                    file.truncate(0)
                    file.writelines([_compute_checksum(name, content), content])
                    self._record_write(len(content))
            return content

    def _record_write(self, byte_count: int) -> None:
        self._written_share += max(byte_count / _MAXIMUM_BYTES, 1 / _MAXIMUM_FILE_COUNT)
        if self._written_share >= _EVICTION_SHARE:
            self._written_share = 0.0
            self._evict_oldest_files()

    def _evict_oldest_files(self) -> None:
        files = [(path, path.stat()) for path in self._directory.iterdir()]
        files.sort(key=lambda item: item[1].st_mtime, reverse=True)
        total_bytes = 0
        for index, (path, status) in enumerate(files):
            total_bytes += status.st_size
            if index >= _MAXIMUM_FILE_COUNT or total_bytes > _MAXIMUM_BYTES:
                path.unlink(missing_ok=True)


def _compute_checksum(name: str, content: bytes) -> bytes:
    return xxhash.xxh3_128_digest(content, xxhash.xxh3_64_intdigest(name.encode()))

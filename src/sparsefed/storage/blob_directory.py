"""The blobs on one node's disk, and the blob store of a single node."""

import asyncio
import os
import re
import time
from collections.abc import Callable, Iterator, Mapping
from contextlib import contextmanager, suppress
from pathlib import Path
from typing import BinaryIO

import xxhash

from sparsefed.files import sync_directory, write_atomically
from sparsefed.storage.blobs import (
    BlobData,
    BlobPointer,
    BlobUnavailableError,
    CorruptBlobError,
    create_blob_key,
    is_garbage,
)
from sparsefed.storage.checksummed_store import CorruptionHandler

KEY_PATTERN = re.compile(r"[a-z0-9_]{1,40}/\d{1,18}/[0-9a-f]{32}")
# No write takes this long, so an older temporary file belongs to a process that crashed.
TEMPORARY_FILE_LIFETIME_SECONDS = 600
_CHUNK_BYTES = 1 << 20
# Linux caches a write in folios of its size. A VM returns free blocks of 2 MiB to its host, so
# such folios cost six times the CPU. See journal/round-cost.md.
_WRITE_BYTES = 256 << 10


class BlobDirectory:
    """One file per blob, in a flat directory so that a write needs only one directory fsync.

    The methods block. Any number of processes and threads may share the directory.
    """

    def __init__(self, path: Path) -> None:
        path.mkdir(mode=0o700, exist_ok=True)
        self._path = path
        # The first write syncs it, so that a read-only disk still serves its blobs.
        self._is_parent_synced = False

    def get_path(self, key: str) -> Path:
        """Return the file that holds the blob `key`."""
        if not KEY_PATTERN.fullmatch(key):
            raise ValueError(f"{key!r} is not a blob key")
        return self._path / key.replace("/", ".")

    def write(self, key: str, data: BlobData) -> None:
        """Store `data` durably."""
        view = memoryview(data).cast("B")
        chunks = (view[start : start + _WRITE_BYTES] for start in range(0, len(view), _WRITE_BYTES))
        try:
            if not self._is_parent_synced:
                sync_directory(self._path.parent)
                self._is_parent_synced = True
            write_atomically(self.get_path(key), chunks)
        except OSError as error:
            raise BlobUnavailableError(f"cannot write blob {key}: {error}") from error

    def read(self, key: str) -> bytes:
        """Return the verified blob."""
        with self._open_blob(key) as file:
            data = file.read()
        self._check_digest(key, xxhash.xxh3_128_hexdigest(data))
        return data

    def verify_blob(self, key: str) -> None:
        """Raise the errors of `read`, without holding the blob in memory."""
        digest = xxhash.xxh3_128()
        with self._open_blob(key) as file:
            while chunk := file.read(_CHUNK_BYTES):
                digest.update(chunk)
        self._check_digest(key, digest.hexdigest())

    def list_keys(self) -> set[str]:
        """Return the keys of the stored blobs, without verifying them."""
        names = (name.replace(".", "/") for name in os.listdir(self._path))  # noqa: PTH208
        return set(filter(KEY_PATTERN.fullmatch, names))

    def delete_garbage(self, watermarks: Mapping[str, int]) -> None:
        """Delete the blobs below their kind's watermark, and abandoned temporary files."""
        for key in self.list_keys():
            if is_garbage(key, watermarks):
                with suppress(OSError):  # The next pass repeats it, once the disk is writable.
                    self.get_path(key).unlink()
        for path in self._path.glob(".*.tmp"):
            with suppress(OSError):
                if time.time() - path.stat().st_mtime > TEMPORARY_FILE_LIFETIME_SECONDS:
                    path.unlink()

    @contextmanager
    def _open_blob(self, key: str) -> Iterator[BinaryIO]:
        try:
            with self.get_path(key).open("rb") as file:
                yield file
        except OSError as error:
            message = f"cannot read blob {self.get_path(key)}: {error.strerror}"
            raise BlobUnavailableError(message) from error

    def _check_digest(self, key: str, digest: str) -> None:
        if not key.endswith(digest):
            raise CorruptBlobError(f"{self.get_path(key)} is corrupt (checksum mismatch)")


class LocalBlobStore:
    """A `BlobStore` with one copy, in the directory `path`."""

    def __init__(
        self,
        path: Path,
        on_corruption: CorruptionHandler | None = None,
        on_write_failure: Callable[[int], object] = int,
    ) -> None:
        """`on_write_failure` gets the size of each blob that cannot be written."""
        self._on_write_failure = on_write_failure
        self._directory = BlobDirectory(path)
        self._on_corruption = on_corruption

    async def write(self, kind: str, version: int, data: BlobData) -> BlobPointer:
        return await asyncio.to_thread(self._write_blob, kind, version, data)

    async def read(self, pointer: BlobPointer) -> bytes:
        try:
            return await asyncio.to_thread(self._directory.read, pointer.key)
        except CorruptBlobError as error:
            if self._on_corruption:
                self._on_corruption(error)
            raise

    def _write_blob(self, kind: str, version: int, data: BlobData) -> BlobPointer:
        pointer = BlobPointer(create_blob_key(kind, version, data), memoryview(data).nbytes)
        try:
            self._directory.write(pointer.key, data)
        except BlobUnavailableError:
            self._on_write_failure(pointer.size)
            raise
        return pointer

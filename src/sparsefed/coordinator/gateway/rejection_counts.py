"""A node's counts of rejected credentials, which outlive its processes.

Each process continues the counts of a file that no running process has locked, and the controller
exports the sums over all files. So no process waits for another, and a restart resets no counter.
"""

import contextlib
import fcntl
import itertools
import os
import struct
import weakref
from collections import Counter
from pathlib import Path

from sparsefed.protocol.framing import Rejection

# A file has one count for each, in this order. Add new ones last.
_REASONS = ("invalid_token", "insufficient_role", *map(str, Rejection))
_FORMAT = struct.Struct(f"<{len(_REASONS)}Q")


def get_rejection_directory(cache_directory: Path) -> Path:
    """Return a sibling of `cache_directory`, which every start of the node empties."""
    return cache_directory.with_name("rejections")


class RejectionCounter:
    """The counts of one process. A full or failing disk must not disturb its requests."""

    def __init__(self, directory: Path) -> None:
        self._directory = directory
        self._descriptor: int | None = None
        self._unsaved_counts: Counter[str] = Counter()
        with contextlib.suppress(OSError):  # The file gets its space before the disk can be full.
            self._save_counts()

    def record_rejection(self, reason: str) -> None:
        self._unsaved_counts[reason] += 1
        with contextlib.suppress(OSError):
            self._save_counts()

    def _save_counts(self) -> None:
        """Write without an fsync, because callers without a credential set the rate."""
        if self._descriptor is None:
            self._descriptor = _lock_free_file(self._directory)
            weakref.finalize(self, os.close, self._descriptor)
        counts = _decode_counts(os.pread(self._descriptor, _FORMAT.size, 0))
        counts.update(self._unsaved_counts)
        os.pwrite(self._descriptor, _FORMAT.pack(*counts.values()), 0)
        self._unsaved_counts.clear()


def read_rejection_counts(directory: Path) -> Counter[str]:
    """Return a count for every reason: Prometheus sees no increase in a series' first sample."""
    counts = _decode_counts(b"")
    for path in directory.glob("*.counts"):
        counts.update(_decode_counts(path.read_bytes()))
    return counts


def _decode_counts(data: bytes) -> Counter[str]:
    values = _FORMAT.unpack_from(data.ljust(_FORMAT.size, b"\0"))
    return Counter(dict(zip(_REASONS, values, strict=True)))


def _lock_free_file(directory: Path) -> int:
    directory.mkdir(mode=0o700, exist_ok=True)
    paths = (directory / f"{index}.counts" for index in itertools.count())
    while True:
        descriptor = os.open(next(paths), os.O_RDWR | os.O_CREAT, 0o600)
        try:
            fcntl.flock(descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)
        except BlockingIOError:
            os.close(descriptor)
        else:
            return descriptor

"""Stores a node's shortest round trips, so that a delay at its next start is not its distance."""

import asyncio
import math
from collections.abc import Mapping
from contextlib import suppress
from pathlib import Path

import msgspec

from sparsefed.cluster.node.checksummed_json import (
    CorruptFileError,
    read_checksummed_json,
    write_checksummed_json,
)
from sparsefed.errors import InputError

# Smaller changes are not worth a write.
_TOLERANCE_SECONDS = 0.01


class _StoredBaselines(msgspec.Struct):
    seconds: dict[str, float]


class Baselines:
    """By link. Without a readable or writable file, those since the start of the process count."""

    def __init__(self, path: Path) -> None:
        self._path = path
        self._seconds: dict[str, float] = {}
        self._write: asyncio.Task[None] | None = None
        with suppress(CorruptFileError, InputError):
            if stored := read_checksummed_json(path, _StoredBaselines):
                self._seconds = stored.seconds

    def get_seconds(self, link: str) -> float:
        return self._seconds.get(link, math.inf)

    def store_seconds(self, tasks: asyncio.TaskGroup, seconds: Mapping[str, float]) -> None:
        """Write in the background, because the disk may be slow."""
        shorter = {
            link: value
            for link, value in seconds.items()
            if value < self.get_seconds(link) - _TOLERANCE_SECONDS
        }
        if shorter and (self._write is None or self._write.done()):
            self._seconds = self._seconds | shorter
            self._write = tasks.create_task(asyncio.to_thread(self._write_file))

    def _write_file(self) -> None:
        with suppress(OSError):
            write_checksummed_json(self._path, _StoredBaselines(self._seconds))

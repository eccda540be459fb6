"""Composes the differences to a new version before its first check-ins ask for them.

The devices of one round are about as far behind as those of the previous one. See
journal/request-round-trips.md.
"""

import asyncio
import random
from collections import Counter
from collections.abc import Iterable, Iterator
from contextlib import suppress

from sparsefed.coordinator.downloads.differences import (
    DifferenceKey,
    DifferenceStore,
    is_difference_available,
)
from sparsefed.coordinator.models.records import Head
from sparsefed.protocol.messages import Part

# With fewer downloaded bytes in a version, its differences are cheap or its requests are few.
MINIMUM_DOWNLOAD_BYTES = 1 << 20

_MAXIMUM_KEY_COUNT = 96
_WORKER_COUNT = 2


class DifferencePrefetcher:
    def __init__(self, differences: DifferenceStore) -> None:
        self._differences = differences
        # Of the downloads that lead to `_version`, which is the highest so far.
        self._download_counts = Counter[DifferenceKey]()
        self._version = self._byte_count = 0

    @property
    def has_many_downloads(self) -> bool:
        return self._byte_count >= MINIMUM_DOWNLOAD_BYTES

    def record_download(self, parts: Iterable[Part]) -> None:
        for part in parts:
            if part.to_version > self._version:
                self._download_counts.clear()
                self._version, self._byte_count = part.to_version, 0
            if part.to_version == self._version:
                key = DifferenceKey(part.shell, part.from_version, part.to_version)
                self._download_counts[key] += 1
                self._byte_count += part.length

    def predict_keys(self, head: Head) -> list[DifferenceKey]:
        """Return the successors of the differences that were downloaded more than once."""
        keys = [
            DifferenceKey(key.shell, key.from_version and key.from_version + 1, head.version)
            for key, count in self._download_counts.most_common(_MAXIMUM_KEY_COUNT)
            if count > 1 and key.to_version == head.version - 1
        ]
        return [key for key in keys if is_difference_available(head, *key[1:])]

    async def prefetch_differences(self, head: Head) -> None:
        keys = self.predict_keys(head)
        random.shuffle(keys)  # A node's gateways then compose different ones, and share them.
        remaining_keys = iter(keys)
        await asyncio.gather(*(self._load_each(remaining_keys) for _ in range(_WORKER_COUNT)))

    async def _load_each(self, keys: Iterator[DifferenceKey]) -> None:
        with suppress(Exception):  # A request for the difference repeats the load, and reports it.
            for key in keys:
                await self._differences.read_difference(key)

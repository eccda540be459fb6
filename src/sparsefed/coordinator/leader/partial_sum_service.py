"""Adds up, for the leader, segments that this node holds."""

import asyncio
from pathlib import Path

import msgspec

from sparsefed.coordinator.leader.merge import Merge
from sparsefed.coordinator.leader.published_sums import read_published_sum
from sparsefed.coordinator.state.partial_sums import SumRequest, encode_partial_sum
from sparsefed.model.manifest import Manifest
from sparsefed.storage.blobs import BlobData, BlobStore, BlobUnavailableError


class PartialSumService:
    """Caches the last request's sum, so a request for a superset adds only the new segments."""

    def __init__(
        self, manifest: Manifest, blobs: BlobStore, cache_directory: Path, model_version: int = 0
    ) -> None:
        self._cache_directory = cache_directory
        self._model_version = model_version
        self._manifest = manifest
        self._blobs = blobs
        self._merge: Merge | None = None
        self._lock = asyncio.Lock()

    async def handle_request(self, body: BlobData) -> BlobData:
        """Answer an encoded `SumRequest`. Raise BlobUnavailableError if a segment is unreadable."""
        request = msgspec.msgpack.decode(body, type=SumRequest)
        if request.model_version != self._model_version:
            raise BlobUnavailableError("the node and the leader have different models")
        if version := request.published_version:
            return await asyncio.to_thread(read_published_sum, self._cache_directory, version)
        async with self._lock:
            # After a failure the sum may hold a part of a segment, so only a success caches it.
            merge, self._merge = self._merge or Merge(self._manifest), None
            await merge.retain_subset(request.segments)
            await merge.add_segments(self._blobs, request.segments)
            self._merge = merge
            if not request.is_final:
                return b""
            return await asyncio.to_thread(encode_partial_sum, merge.segments, merge.sums)

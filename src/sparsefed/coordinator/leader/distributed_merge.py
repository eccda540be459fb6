"""The leader's merge, which has other nodes add up the segments that the leader does not hold.

A partial sum is only a cache. The leader adds every segment that no partial sum has covered, so a
node that is slow or down costs only time. See journal/partial-sums.md.
"""

import asyncio
import time
from collections import defaultdict

import msgspec
import structlog

from sparsefed.coordinator.leader.merge import Merge
from sparsefed.coordinator.models.segments import Segments, count_bytes
from sparsefed.coordinator.state.context import CoordinatorContext
from sparsefed.coordinator.state.partial_sums import PartialSum, SumRequest
from sparsefed.storage.blobs import BlobData, BlobUnavailableError
from sparsefed.storage.hedging import discard_outcome

# The usual size of a partial sum. Fewer bytes of segments are cheaper to fetch as they are.
PARTIAL_SUM_BYTES_PER_PARAMETER = 3
# Generous, because a busy peer is still faster than fetching its segments. `request_sum` notices
# a silent one much earlier.
_BASE_TIMEOUT_SECONDS = 10.0
_MINIMUM_BYTES_PER_SECOND = 20_000_000
# Most of a cohort uploads long before the deadline. After such a gap, few segments will follow.
_ARRIVAL_GAP_SECONDS = 1.0

_logger = structlog.get_logger()


class DistributedMerge:
    """Works on the segments of one base version at a time. Do not call it concurrently."""

    def __init__(self, context: CoordinatorContext) -> None:
        self._context = context
        self._merge = Merge(context.manifest)
        self._minimum_share_bytes = PARTIAL_SUM_BYTES_PER_PARAMETER * len(self._merge.sums)
        self._addition: asyncio.Task[None] | None = None
        self._segment_count, self._arrival_time = 0, 0.0
        self._failed_peers: set[str] = set()
        self._small_share_peers: set[str] = set()
        """Those whose segments of the last version were smaller than a partial sum."""
        self._requested_shares: dict[str, Segments] = {}
        self._requests: dict[str, asyncio.Task[BlobData | None]] = {}

    async def add_early(self, segments: Segments, is_sealing: bool = False) -> None:
        """Start work on an open version's segments, so that little remains after the seal."""
        if len(segments) != self._segment_count:
            self._segment_count, self._arrival_time = len(segments), time.monotonic()
        is_idle = time.monotonic() - self._arrival_time > _ARRIVAL_GAP_SECONDS
        own_share, shares = self._assign_segments(segments)
        for name, share in shares.items():
            new_keys = share.keys() - self._requested_shares.get(name, {}).keys()
            if self._merge.is_batch_full({key: share[key] for key in new_keys}):
                self._start_early_request(name, share)
        for name in self._failed_peers:
            self._start_early_request(name, {})  # Only a probe.
        if self._addition is None or self._addition.done():
            await self._finish_addition()
            is_due = is_sealing or is_idle or self._merge.is_batch_full(own_share)
            addition = self._add_share(segments, own_share if is_due else {})
            self._addition = asyncio.create_task(addition)
            self._addition.add_done_callback(discard_outcome)

    async def compute_sum(self, segments: Segments) -> Merge:
        """Return the sum of exactly `segments`. It is valid until the next call of a method."""
        own_share, shares = self._assign_segments(segments)
        self._small_share_peers = {
            name
            for name, share in self._group_by_peer(segments).items()
            if name is not None and count_bytes(share) < self._minimum_share_bytes
        }
        fetches = {}
        for name, share in shares.items():
            if count_bytes(share) >= self._minimum_share_bytes:
                request = SumRequest(share, is_final=True)
                fetches[name] = asyncio.create_task(self._send_request(name, request))
            else:
                own_share |= share
        try:
            await self._finish_addition()
            await self._add_share(segments, own_share)
            for name, fetch in fetches.items():
                if (response := await fetch) is not None:
                    await self._merge.add_partial_sum(PartialSum(response), shares[name])
                    _logger.info("partial_sum_received", peer=name, byte_count=len(response))
        finally:
            for fetch in fetches.values():
                fetch.cancel()
        await self._merge.add_segments(self._context.blobs, segments)
        self._merge.release_buffers()  # The selection of moves needs as much memory.
        return self._merge

    async def _finish_addition(self) -> None:
        addition, self._addition = self._addition, None
        if addition is not None:
            await addition

    async def _add_share(self, segments: Segments, share: Segments) -> None:
        """Clear a sum that has other segments than `segments`, then add `share`."""
        await self._merge.retain_subset(segments)
        await self._merge.add_segments(self._context.blobs, share)

    def _assign_segments(self, segments: Segments) -> tuple[Segments, dict[str, Segments]]:
        """Split the segments that the sum lacks into this node's share and each peer's."""
        own_share: Segments = {}
        shares: dict[str, Segments] = {}
        for name, share in self._group_by_peer(segments).items():
            # A share that will probably stay small would otherwise be fetched after the seal.
            is_small = (
                name in self._small_share_peers and count_bytes(share) < self._minimum_share_bytes
            )
            if name is None or name in self._failed_peers or is_small:
                own_share |= self._merge.select_missing(share)
            elif missing := self._merge.select_missing(share):
                shares[name] = missing
        return own_share, shares

    def _group_by_peer(self, segments: Segments) -> dict[str | None, Segments]:
        """The key is None for the segments that no peer can add up."""
        peers = self._context.merge_peers
        writers = {segment.blob.writer_name for segment in segments.values()}
        peer_names = {writer: peers.select_peer(writer) for writer in writers} if peers else {}
        shares: dict[str | None, Segments] = defaultdict(dict)
        for key, segment in segments.items():
            shares[peer_names.get(segment.blob.writer_name)][key] = segment
        return shares

    def _start_early_request(self, name: str, share: Segments) -> None:
        if name not in self._requests or self._requests[name].done():
            self._requested_shares[name] = share
            request = SumRequest(share, is_final=False)
            self._requests[name] = asyncio.create_task(self._send_request(name, request))

    async def _send_request(self, name: str, request: SumRequest) -> BlobData | None:
        """Return None after a failure. The peer then gets no segments until a probe succeeds."""
        peers = self._context.merge_peers
        assert peers is not None
        work_seconds = count_bytes(request.segments) / _MINIMUM_BYTES_PER_SECOND
        body = msgspec.msgpack.encode(
            msgspec.structs.replace(request, model_version=self._context.model_version)
        )
        try:
            response = await peers.request_sum(name, body, _BASE_TIMEOUT_SECONDS + work_seconds)
        except BlobUnavailableError as error:
            if name not in self._failed_peers:
                _logger.warning("partial_sum_failed", peer=name, error=str(error))
            self._failed_peers.add(name)
            return None
        self._failed_peers.discard(name)
        return response

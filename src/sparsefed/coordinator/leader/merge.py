"""Adds staged updates into one integer sum. The result does not depend on their order."""

import asyncio
from itertools import pairwise

import numpy as np
import xxhash
from numpy.typing import NDArray

from sparsefed.compression.codec import BLOCK_SIZE, add_payload, encode_dense
from sparsefed.coordinator.models.records import Segment
from sparsefed.coordinator.models.segments import Segments, count_bytes, count_updates
from sparsefed.coordinator.state.partial_sums import PartialSum, Sums, compute_magnitude
from sparsefed.model.manifest import Manifest
from sparsefed.protocol.messages import compute_digest
from sparsefed.storage.blobs import BlobData, BlobStore, BlobUnavailableError

# Each call of the kernel passes over the updates' shells, which only enough payload repays.
_PASS_BYTES_PER_PARAMETER = 0.125
# Bounds the payloads of one call of the kernel. The next group is read meanwhile.
_GROUP_BYTES = 24 << 20
# More reads would queue on the link until they are hedged, which multiplies the traffic.
_CONCURRENT_READ_COUNT = 12
_CONCURRENT_READ_BYTES = 4 << 20
# Importing and compiling the kernel takes 3 s, which a small model repays only with large cohorts.
_KERNEL_UPDATE_COUNT = 1000
_DIGEST_CHUNK_SIZE = 1 << 19  # Each chunk takes the GIL from the server step twice.


class Merge:
    """The sum of `segments`. Discard it after any exception except BlobUnavailableError."""

    def __init__(self, manifest: Manifest) -> None:
        self.sums = _create_sums(manifest.parameter_count)
        self._bound = 0.0  # Of the absolute values of `sums`.
        self.segments: Segments = {}
        self.byte_count = 0
        """Of the segments in the sum."""
        self._shell_bounds = manifest.shell_bounds
        self._buffers: list[NDArray[np.uint8]] = []  # Reused, to avoid page faults.

    async def retain_subset(self, segments: Segments) -> None:
        """Clear the sum unless it holds only some of `segments`."""
        if any(segments.get(key) != segment for key, segment in self.segments.items()):
            self.segments, self.byte_count, self._bound = {}, 0, 0.0
            await asyncio.to_thread(self.sums.fill, 0)  # Cheaper than faulting in new pages.

    def select_missing(self, segments: Segments) -> Segments:
        return {key: segment for key, segment in segments.items() if key not in self.segments}

    def is_batch_full(self, segments: Segments) -> bool:
        """Return whether `segments` should be added before more arrive."""
        counts = (update.shell_count for item in segments.values() for update in item.updates)
        parameter_count = self._shell_bounds[max(counts, default=1)]
        return count_bytes(segments) >= _PASS_BYTES_PER_PARAMETER * parameter_count

    async def add_segments(self, blobs: BlobStore, segments: Segments) -> None:
        """Add the segments that are not yet in the sum. A failed read leaves the sum consistent."""
        update_count = count_updates(self.segments | segments)
        groups = _split_groups(self.select_missing(segments))
        reads = (asyncio.create_task(self._read_payloads(blobs, group)) for group in groups)
        read, added_count = next(reads, None), 0
        try:
            while read is not None:
                buffer, size = await read
                read = next(reads, None)
                await asyncio.to_thread(self._add_payloads, buffer[:size].data, update_count)
                self._record_segments(groups[added_count])
                added_count += 1
                self._buffers.append(buffer)
        finally:
            if read is not None:
                read.cancel()

    def release_buffers(self) -> None:
        self._buffers.clear()

    async def add_partial_sum(self, partial_sum: PartialSum, segments: Segments) -> None:
        """Add `partial_sum` if it is the sum of exactly `segments`, and all of them are missing."""
        if partial_sum.get_keys() == segments.keys() and self.segments.keys().isdisjoint(segments):
            await asyncio.to_thread(
                lambda: self._reserve_range(partial_sum.compute_bound(self.sums))
            )
            await asyncio.to_thread(partial_sum.add_to, self.sums)
            self._record_segments(segments)

    def count_shell_updates(self) -> list[int]:
        """Return the number of updates that cover each shell."""
        updates = [update for segment in self.segments.values() for update in segment.updates]
        shells = range(len(self._shell_bounds) - 1)
        return [sum(update.shell_count > shell for update in updates) for shell in shells]

    def compute_digests(self) -> list[bytes]:
        return [
            _compute_digest(self.sums[start:stop]) for start, stop in pairwise(self._shell_bounds)
        ]

    def _record_segments(self, segments: Segments) -> None:
        self.segments |= segments
        self.byte_count += count_bytes(segments)

    def _add_payloads(self, payloads: BlobData, version_update_count: int) -> None:
        if len(self.sums) > BLOCK_SIZE or version_update_count >= _KERNEL_UPDATE_COUNT:
            from sparsefed.aggregation.merge_kernel import add_updates, compute_change_bound

            self._reserve_range(compute_change_bound(payloads))
            add_updates(self.sums, payloads)
        else:
            add_payload(self.sums, payloads)

    def _reserve_range(self, change_bound: float) -> None:
        """Widen `sums` if a change of up to `change_bound` could overflow it."""
        limit = np.iinfo(np.int32).max
        self._bound += change_bound
        if self.sums.dtype == np.int32 and self._bound > limit:
            self._bound = compute_magnitude(self.sums) + change_bound
            if self._bound > limit:
                self.sums = self.sums.astype(np.int64)

    async def _read_payloads(
        self, blobs: BlobStore, segments: Segments
    ) -> tuple[NDArray[np.uint8], int]:
        """Return a buffer that starts with the staged payloads, in any order, and their size.

        A failure drops the buffer, because a thread may still write into it.
        """
        buffer = self._buffers.pop() if self._buffers else np.empty(_GROUP_BYTES, np.uint8)
        if len(buffer) < count_bytes(segments):
            buffer = np.empty(count_bytes(segments), np.uint8)
        remaining_segments, size, lock = iter(segments.values()), 0, asyncio.Lock()

        async def read_remaining() -> None:
            nonlocal size
            for segment in remaining_segments:
                target = buffer.data[size:]
                size += sum(update.size for update in segment.updates)
                content = memoryview(await blobs.read(segment.blob))
                async with lock:  # Each digest releases the GIL, for which threads would contend.
                    await asyncio.to_thread(_copy_payloads, segment, content, target)

        largest_size = max(segment.blob.size for segment in segments.values())
        reader_count = min(
            2 + _CONCURRENT_READ_BYTES // max(largest_size, 1), _CONCURRENT_READ_COUNT
        )
        readers = [asyncio.create_task(read_remaining()) for _ in range(reader_count)]
        try:
            await asyncio.gather(*readers)
        finally:
            for reader in readers:
                reader.cancel()
        return buffer, size


def compile_merge(manifest: Manifest) -> None:
    """Compile the kernel if the model needs it, so that the process's first merge is not slow."""
    if manifest.parameter_count > BLOCK_SIZE:
        from sparsefed.aggregation.merge_kernel import add_updates

        add_updates(np.zeros(1, np.int32), encode_dense(np.ones(1, np.int8)))


def _create_sums(size: int) -> Sums:
    """The norm bound keeps nearly every sum within 32 bits, which halves a large one's memory."""
    return np.zeros(size, np.int32 if size > BLOCK_SIZE else np.int64)


def _compute_digest(sums: Sums) -> bytes:
    digest = xxhash.xxh3_128()
    for start in range(0, len(sums), _DIGEST_CHUNK_SIZE):
        digest.update(sums[start : start + _DIGEST_CHUNK_SIZE].astype("<i8").data)
    return digest.digest()


def _copy_payloads(segment: Segment, content: memoryview, target: memoryview) -> None:
    """Copy each payload, if it is the one that its device sent and the gateway validated."""
    for update in segment.updates:
        payload = content[update.offset : update.offset + update.size]
        if len(payload) != update.size or compute_digest(payload) != update.digest:
            raise BlobUnavailableError(
                f"blob {segment.blob.key} does not hold the acknowledged update of device "
                f"{update.device_number} at offset {update.offset}"
            )
        target[: update.size] = payload
        target = target[update.size :]


def _split_groups(segments: Segments) -> list[Segments]:
    groups: list[Segments] = []
    group_bytes = 0
    for key, segment in segments.items():
        group_bytes += segment.blob.size
        if not groups or group_bytes > _GROUP_BYTES:
            groups.append({})
            group_bytes = segment.blob.size
        groups[-1][key] = segment
    return groups

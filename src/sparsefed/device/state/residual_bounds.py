"""Selects the top k of a residual, and decodes as few of its chunks as possible.

Theory of operation: most chunks of a large slice change far less than the smallest selected
magnitude. A chunk's peak after a change is at most the sum of both peaks, so a chunk is decoded
only when that sum reaches the selection's threshold, and then has its exact peak again. A device
with spare memory also caches the first chunks that it knows exactly, which are those of shell 0.
A wide update has a low threshold, and needs all of them.

The selection equals that from the whole residual. Neither bounds nor cache are ever written, so
the file alone conserves the mass, and the first update after a boot decodes every chunk.
See journal/update-cost.md.
"""

from collections.abc import Callable
from dataclasses import dataclass, field

import numpy as np
from numpy.typing import NDArray

from sparsefed.compression.top_k import select_top_k
from sparsefed.device.state.residual_frames import (
    CHUNK_SIZE,
    ChunkMask,
    find_peak,
    list_chunks,
    subtract_masked_payload,
)

# Each further pass reads the whole log, so the first one allows for a falling threshold.
_THRESHOLD_MARGIN = 0.85

_CachedChunks = dict[int, NDArray[np.signedinteger]]


@dataclass(frozen=True, slots=True)
class ResidualBounds:
    """What is known of a residual without reading its file."""

    peaks: tuple[float, ...] = ()
    """For the leading chunks, bounds on the magnitudes with or without the last update."""
    thresholds: dict[int, int] = field(default_factory=dict)
    """By the size of a slice, the smallest magnitude that its last update selected."""
    cached_chunks: _CachedChunks = field(default_factory=dict)
    """By chunk index, the values before the last update was subtracted. A selection empties it."""

    def select_top_k(
        self,
        change: NDArray[np.int32],
        count: int,
        add_residual: Callable[[ChunkMask], None],
        sent_payload: bytes,
        cache_bytes: int,
    ) -> tuple[NDArray[np.int64], "ResidualBounds"]:
        """Return the top `count` of `change` plus the residual, and the bounds after that update.

        `change` gets the residual of every chunk with a selected index or the largest magnitude.
        `add_residual` must add the masked chunks to it. `sent_payload` is that of the last update,
        or empty if that was refused.
        """
        chunks = list_chunks(len(change))
        peaks = np.full(len(chunks), np.inf)
        for index, (chunk, peak) in enumerate(zip(chunks, self.peaks, strict=False)):
            peaks[index] = peak + find_peak(change[chunk])
        is_added = self._add_cached_chunks(change, sent_payload)
        is_required = ~is_added & (peaks >= _THRESHOLD_MARGIN * self.thresholds.get(len(change), 0))
        while True:
            add_residual(is_required)
            is_added |= is_required
            indices = select_top_k(change, count)
            threshold = int(np.abs(change[indices]).min()) if len(indices) == count > 0 else 1
            if not (is_required := ~is_added & (peaks >= threshold)).any():
                break
        peaks[is_added] = [find_peak(change[chunks[index]]) for index in np.flatnonzero(is_added)]
        cached_chunks = _copy_chunks(change, is_added & (peaks > 0), peaks, cache_bytes)
        # A ternary update can overshoot, and a wider slice may continue the last chunk.
        peaks[indices // CHUNK_SIZE] = peaks[-1] = np.inf
        all_peaks = *peaks.tolist(), *self.peaks[len(peaks) :]
        thresholds = self.thresholds | {len(change): threshold}
        return indices, ResidualBounds(all_peaks, thresholds, cached_chunks)

    def _add_cached_chunks(self, change: NDArray[np.int32], sent_payload: bytes) -> ChunkMask:
        chunks = list_chunks(len(change))
        is_added = np.zeros(len(chunks), np.bool_)
        while self.cached_chunks:
            index, values = self.cached_chunks.popitem()
            if index < len(chunks) and len(values) == len(target := change[chunks[index]]):
                target += values
                is_added[index] = True
        size = max(len(self.peaks), len(chunks)) * CHUNK_SIZE
        subtract_masked_payload(change, sent_payload, size, is_added)
        return is_added


def _copy_chunks(
    values: NDArray[np.int32], mask: ChunkMask, peaks: NDArray[np.float64], byte_limit: int
) -> _CachedChunks:
    """Return the first masked chunks that fit `byte_limit`, each in the narrowest integer type."""
    chunks, copies = list_chunks(len(values)), {}
    for index in np.flatnonzero(mask).tolist():
        chunk, dtype = values[chunks[index]], np.min_scalar_type(-1 - int(peaks[index]))
        if (byte_limit := byte_limit - len(chunk) * dtype.itemsize) < 0:
            break
        copies[index] = chunk.astype(dtype)
    return copies

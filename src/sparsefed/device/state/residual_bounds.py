"""Selects the top k of a residual without decoding the chunks that cannot contain any of them.

Theory of operation: most chunks of a large slice change far less than the smallest selected
magnitude. A chunk's peak after a change is at most the sum of both peaks, so a chunk is decoded
only when that sum reaches the selection's threshold, and then has its exact peak again. The
selection equals that from the whole residual. The bounds are not stored, so the first update after
a boot decodes every chunk. See journal/contact-cost.md.
"""

from collections.abc import Callable
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from sparsefed.compression.top_k import select_top_k
from sparsefed.device.state.residual_frames import CHUNK_SIZE, ChunkMask, find_peak, list_chunks

# Each further pass reads the whole log, so the first one allows for a falling threshold.
_THRESHOLD_MARGIN = 0.85


class ResidualBounds(NamedTuple):
    peaks: tuple[float, ...] = ()
    """For the leading chunks, bounds on the magnitudes with or without the last update."""
    threshold: int = 0
    """The smallest magnitude that the last update selected."""


def select_with_bounds(
    change: NDArray[np.int32],
    count: int,
    bounds: ResidualBounds,
    add_residual: Callable[[ChunkMask], None],
) -> tuple[NDArray[np.int64], ResidualBounds]:
    """Return `select_top_k` of `change` plus the residual, and the bounds after that update.

    `add_residual` adds the masked chunks to `change`. It gets each chunk at most once, and every
    chunk that has a selected index or the largest magnitude.
    """
    chunks = list_chunks(len(change))
    peaks = np.full(len(chunks), np.inf)
    for index, (chunk, peak) in enumerate(zip(chunks, bounds.peaks, strict=False)):
        peaks[index] = peak + find_peak(change[chunk])
    is_added = np.zeros(len(chunks), np.bool_)
    is_required = peaks >= _THRESHOLD_MARGIN * bounds.threshold
    while True:
        add_residual(is_required)
        is_added |= is_required
        indices = select_top_k(change, count)
        threshold = int(np.abs(change[indices]).min()) if len(indices) == count > 0 else 1
        if not (is_required := ~is_added & (peaks >= threshold)).any():
            break
    peaks[is_added] = [find_peak(change[chunks[index]]) for index in np.flatnonzero(is_added)]
    # A ternary update can overshoot, and a wider slice may continue the last chunk.
    peaks[indices // CHUNK_SIZE] = peaks[-1] = np.inf
    return indices, ResidualBounds((*peaks.tolist(), *bounds.peaks[len(peaks) :]), threshold)

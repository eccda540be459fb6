"""Unbiased rounding of a large local change to a few nonzero values, which are cheap to store."""

import bisect
import zlib
from dataclasses import dataclass

import numpy as np
from numpy.typing import NDArray

from sparsefed.compression.codec import encode_sparse

CHANGE_NORM_LIMIT = 0.13
"""Of the forecaster's change. Near the norm bound, unusual traffic would look like a fault."""
MAXIMUM_STEP = 1 << 20
NONZERO_FACTOR = 3
"""The nonzero values that a change keeps, as a multiple of those in an update."""
MINIMUM_NONZERO_COUNT = 45_000

# The exact residual of a smaller model or slice is cheap enough to rewrite.
_MINIMUM_PARAMETER_COUNT = 180_000
_MINIMUM_SLICE_SIZE = 25_000
_MINIMUM_SPARSITY_FACTOR = 4  # A smaller saving is not worth the rounding noise.
_CHUNK_SIZE = 1 << 17
_SAMPLE_SIZE = 1 << 14


@dataclass(frozen=True, slots=True)
class RoundedChange:
    """The change is `step` times the vector of the payload `multiples`."""

    step: int
    multiples: bytes


def is_rounded(size: int, update_nonzero_count: int, parameter_count: int) -> bool:
    """Return whether a change of `size` values is rounded, in a model of `parameter_count`."""
    kept_count = _count_kept_values(size, update_nonzero_count)
    return _is_large(size, parameter_count) and size > _MINIMUM_SPARSITY_FACTOR * kept_count


def limit_nonzero_count(size: int, parameter_count: int) -> int:
    """Return the most values that an update can have without enlarging the stored change."""
    is_large = _is_large(size, parameter_count)
    return _count_kept_values(size, 0) // NONZERO_FACTOR if is_large else size


def round_change(
    change: NDArray[np.int32], update_nonzero_count: int, parameter_count: int
) -> RoundedChange | None:
    """Round `change` in place, or return None and leave it exact if it is small.

    Each value moves to one of the two nearest multiples of a step, and keeps its expectation. A
    weight with small changes therefore still accumulates them in the residual.
    """
    if not is_rounded(len(change), update_nonzero_count, parameter_count):
        return None
    # Random positions cannot alias with the dimensions of a tensor.
    sample = change[np.random.default_rng(0).integers(len(change), size=_SAMPLE_SIZE)]
    step = _choose_step(
        np.abs(sample), _count_kept_values(len(change), update_nonzero_count) / len(change)
    )
    generator = np.random.default_rng(zlib.crc32(sample.data))
    thresholds = generator.integers(step, size=_CHUNK_SIZE, dtype=np.int32)
    blocks = []
    for start in range(0, len(change), _CHUNK_SIZE):
        chunk = change[start : start + _CHUNK_SIZE]
        indices = np.flatnonzero(np.abs(chunk) > thresholds[: len(chunk)])
        values = chunk[indices]
        multiples = np.sign(values) * ((np.abs(values) - thresholds[indices] - 1) // step + 1)
        chunk.fill(0)
        chunk[indices] = step * multiples
        blocks.append(encode_sparse(indices + start, multiples))
    return RoundedChange(step, b"".join(blocks))


def _is_large(size: int, parameter_count: int) -> bool:
    return parameter_count >= _MINIMUM_PARAMETER_COUNT and size >= _MINIMUM_SLICE_SIZE


def _count_kept_values(size: int, update_nonzero_count: int) -> int:
    return max(NONZERO_FACTOR * update_nonzero_count, min(MINIMUM_NONZERO_COUNT, size // 5))


def _choose_step(magnitudes: NDArray[np.int32], density: float) -> int:
    """Return the smallest step that is expected to leave the share `density` nonzero."""

    def is_sparse(step: int) -> bool:
        return bool(np.minimum(magnitudes, step).mean() <= density * step)

    return 1 + bisect.bisect_left(range(1, MAXIMUM_STEP), True, key=is_sparse)

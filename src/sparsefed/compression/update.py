"""Compression of a device's residual into an update."""

import math
from enum import IntEnum
from itertools import pairwise

import numpy as np
from numpy.typing import NDArray

from sparsefed.compression.codec import MAXIMUM_MAGNITUDE, IntegerArray, encode_sparse
from sparsefed.compression.sizes import bound_exact_bytes, bound_ternary_bytes
from sparsefed.compression.top_k import select_top_k
from sparsefed.model.layout import get_slice_spans
from sparsefed.model.manifest import Manifest

# The coordinator sums the squares in another order, so its norm can differ by rounding errors.
_NORM_MARGIN = 1 - 1e-9


class Compression(IntEnum):
    """How the magnitudes of the selected values are sent."""

    GLOBAL_TERNARY = 0
    """One mean magnitude for the whole update."""
    TENSOR_TERNARY = 1
    """One mean magnitude for each tensor and shell."""
    EXACT = 2
    """Every magnitude."""


def compress_update(
    residual: IntegerArray,
    manifest: Manifest,
    compression: Compression,
    nonzero_count: int,
    norm_bound: float,
) -> bytes:
    """Encode the `nonzero_count` largest values of a slice's `residual`, which is not modified.

    The update is scaled down to a Euclidean norm of at most `norm_bound`, in fixed-point units.
    """
    indices = select_top_k(residual, nonzero_count)
    return compress_selection(residual, indices, manifest, compression, norm_bound)


def compress_selection(
    residual: IntegerArray,
    indices: NDArray[np.int64],
    manifest: Manifest,
    compression: Compression,
    norm_bound: float,
) -> bytes:
    """Like `compress_update`, for the nonzero values at the ascending `indices`."""
    values = residual[indices]
    magnitudes = np.abs(values).astype(np.float64)
    groups = _list_groups(indices, manifest, compression)
    if compression != Compression.EXACT:
        for group in groups:
            magnitudes[group] = np.rint(magnitudes[group].mean())
    np.minimum(magnitudes, MAXIMUM_MAGNITUDE, out=magnitudes)
    norm = math.sqrt(np.square(magnitudes).sum())
    if norm > norm_bound * _NORM_MARGIN:
        magnitudes *= norm_bound * _NORM_MARGIN / norm
    # The conversion truncates, so it cannot increase the norm.
    quantized = np.copysign(magnitudes, values, out=magnitudes).astype(np.int32)
    return b"".join(_encode_nonzero(indices[group], quantized[group]) for group in groups)


def _list_groups(
    indices: NDArray[np.int64], manifest: Manifest, compression: Compression
) -> list[slice]:
    """Return the non-empty ranges of `indices` that are quantized together."""
    cuts = [0, len(indices)]
    if compression == Compression.TENSOR_TERNARY:
        cuts = [0, *np.searchsorted(indices, [span.stop for span in manifest.spans]).tolist()]
    return [slice(start, stop) for start, stop in pairwise(cuts) if start < stop]


def _encode_nonzero(indices: NDArray[np.int64], values: NDArray[np.int32]) -> bytes:
    nonzero = values != 0
    return encode_sparse(indices[nonzero], values[nonzero])


def bound_update_bytes(
    manifest: Manifest, shell_count: int, compression: Compression, nonzero_count: int
) -> int:
    """Return an upper bound of the size of any result of `compress_update`."""
    size = manifest.shell_bounds[shell_count]
    if compression == Compression.EXACT:
        return bound_exact_bytes(size, nonzero_count)
    if compression == Compression.TENSOR_TERNARY:
        return bound_ternary_bytes(size, nonzero_count, len(get_slice_spans(manifest, shell_count)))
    return bound_ternary_bytes(size, nonzero_count)

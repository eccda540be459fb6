"""Kronecker factors of the mean update's second moment, for the kernels of shell 0.

The optimizer and the choice of moves use only continuous functions of the factors. Their results
therefore do not depend on which eigenvectors a processor or a LAPACK returns, and none is stored.
"""

import math
from collections.abc import Iterator
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from sparsefed.model.manifest import Manifest
from sparsefed.process.threads import process_parts

Floats = NDArray[np.float32]

# These two bound the time of a step. A block's eigendecomposition is cubic in its length.
BLOCK_LENGTH = 128
_MAXIMUM_FACTOR_ELEMENT_COUNT = 1 << 22
FACTOR_DECAY = 0.95
# Of the mean eigenvalue. Below it, rounding errors would decide the result.
_MINIMUM_EIGENVALUE = 1e-4


class Spectrum(NamedTuple):
    """The eigendecomposition of a factor, scaled to a mean eigenvalue of about 1."""

    values: Floats
    vectors: Floats


class Block(NamedTuple):
    """The flat indices of a part of a kernel as `[output, input]`, and each axis's spectrum."""

    indices: NDArray[np.intp]
    left: Spectrum
    right: Spectrum


def count_factor_elements(manifest: Manifest) -> int:
    return sum(size**2 for indices in _generate_block_indices(manifest) for size in indices.shape)


def update_factors(manifest: Manifest, factors: Floats, means: Floats) -> list[Block]:
    """Add the mean update `means` to the flat array `factors`, and decompose them."""

    def update_block(part: tuple[NDArray[np.intp], Floats, Floats]) -> Block:
        indices, left, right = np.ascontiguousarray(part[0]), *part[1:]
        matrix = means[indices]
        return Block(indices, _update_factor(left, matrix), _update_factor(right, matrix.T))

    parts = []
    for indices in _generate_block_indices(manifest):
        left, right, factors = np.split(factors, np.cumsum(np.square(indices.shape)))
        parts.append((indices, left, right))
    return process_parts(update_block, parts)


def _update_factor(elements: Floats, matrix: Floats) -> Spectrum:
    factor = elements.reshape(len(matrix), -1)
    # The constant keeps the factor out of the subnormal range, where arithmetic is slow.
    factor += (1 - FACTOR_DECAY) * (matrix @ matrix.T - factor) + 1e-30
    values, vectors = np.linalg.eigh(factor / factor.diagonal().mean())
    return Spectrum(np.maximum(values, 0) + _MINIMUM_EIGENVALUE, vectors)


def _generate_block_indices(manifest: Manifest) -> Iterator[NDArray[np.intp]]:
    """Join the kernels that share a layer's name and outputs, and split each result into blocks.

    A kernel whose factors would exceed the limit on their elements has no blocks.
    """
    remaining_count = _MAXIMUM_FACTOR_ELEMENT_COUNT
    layers: dict[tuple[str, int], list[NDArray[np.intp]]] = {}
    for span in manifest.spans:
        name, shape = span.tensor.name, span.tensor.get_shape(manifest.widths[0])
        if span.shell > 0 or len(shape) < 2:
            continue
        size = span.stop - span.start
        aspect_ratio = min(shape[0], BLOCK_LENGTH) / min(size // shape[0], BLOCK_LENGTH)
        if (element_count := round(size * (aspect_ratio + 1 / aspect_ratio))) <= remaining_count:
            remaining_count -= element_count
            indices = np.arange(span.start, span.stop).reshape(shape[0], -1)
            layers.setdefault((name.rpartition(".")[0] or name, shape[0]), []).append(indices)
    for kernel in map(np.hstack, layers.values()):
        row_count, column_count = (math.ceil(size / BLOCK_LENGTH) for size in kernel.shape)
        for rows in np.array_split(kernel, row_count):
            yield from np.array_split(rows, column_count, axis=1)

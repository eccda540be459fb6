"""Kronecker factors of the mean update's second moment, for the kernels of shell 0.

The optimizer and the choice of moves use only continuous functions of the factors. Their results
therefore do not depend on which eigenvectors a processor or a LAPACK returns, and none is stored.
"""

from collections.abc import Callable
from itertools import accumulate
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from sparsefed.aggregation.regions import Region, list_regions
from sparsefed.model.manifest import Manifest
from sparsefed.process.threads import process_parts

Floats = NDArray[np.float32]

FACTOR_DECAY = 0.95
# Of the mean eigenvalue. Below it, rounding errors would decide the result.
_MINIMUM_EIGENVALUE = 1e-4
# Fewer elements of all factors do not repay the 2 s of compiling the kernel.
KERNEL_ELEMENT_COUNT = 1 << 20


class Spectrum(NamedTuple):
    """The eigendecompositions of factors, each scaled to a mean eigenvalue of about 1."""

    values: Floats
    vectors: Floats


class Curvature(NamedTuple):
    """The spectra of both axes of a region's blocks."""

    region: Region
    left: Spectrum
    right: Spectrum


def count_factor_elements(manifest: Manifest) -> int:
    return sum(map(_count_region_elements, list_regions(manifest)))


def compile_decomposition(manifest: Manifest) -> None:
    """Compile the kernel if the model needs it, so that the process's first step is not slow."""
    _select_decomposition(manifest)(np.ones((1, 1, 1), np.float32))


def update_factors(manifest: Manifest, factors: Floats, means: Floats) -> list[Curvature]:
    """Add the mean update `means` to the flat array `factors`, and decompose them."""
    decompose = _select_decomposition(manifest)

    def update_axis(elements: Floats, blocks: Floats) -> Spectrum:
        matrices = elements.reshape(*blocks.shape[:2], -1)
        # The constant keeps a factor out of the subnormal range, where arithmetic is slow.
        matrices += (1 - FACTOR_DECAY) * (blocks @ blocks.swapaxes(-1, -2) - matrices) + 1e-30
        values, vectors = decompose(matrices / matrices.diagonal(0, 1, 2).mean(1)[:, None, None])
        return Spectrum(values.clip(0) + np.float32(_MINIMUM_EIGENVALUE), vectors)

    def update_region(part: tuple[Region, Floats]) -> Curvature:
        region, elements = part
        left, right = np.hsplit(elements.reshape(region.block_count, -1), [len(region.rows) ** 2])
        blocks = region.read_blocks(means)
        return Curvature(
            region, update_axis(left, blocks), update_axis(right, blocks.swapaxes(-1, -2))
        )

    regions = list_regions(manifest)
    elements = np.split(factors, list(accumulate(map(_count_region_elements, regions))))
    return process_parts(update_region, list(zip(regions, elements, strict=False)))


def _count_region_elements(region: Region) -> int:
    block_count, row_count, column_count = region.shape
    return block_count * (row_count**2 + column_count**2)


def _select_decomposition(manifest: Manifest) -> Callable[[Floats], tuple[Floats, Floats]]:
    """It depends only on the model, so the leader and its standby round alike."""
    if count_factor_elements(manifest) < KERNEL_ELEMENT_COUNT:
        return np.linalg.eigh
    from sparsefed.aggregation.eigen_kernel import decompose_factors

    return decompose_factors

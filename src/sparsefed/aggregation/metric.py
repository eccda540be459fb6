"""The norm that the curvature defines, in which a version's moves lower the gaps."""

import math
from collections.abc import Iterator, Sequence
from itertools import accumulate

import numpy as np
from numpy.typing import NDArray

from sparsefed.aggregation.curvature import Curvature, Floats, Spectrum
from sparsefed.aggregation.regions import Element, list_plain_spans
from sparsefed.model.manifest import Manifest
from sparsefed.process.threads import process_parts

# The factors are noisy estimates, so the metric is only a weak power of them.
METRIC_POWER = 0.18
METRIC_DAMPING = 0.35


class Metric:
    """A block-diagonal matrix. Its vectors are permuted, so that each block is a range."""

    def __init__(self, curvatures: Sequence[Curvature], manifest: Manifest) -> None:
        self.diagonal = np.ones(manifest.shell_bounds[1], np.float32)
        self._regions = [curvature.region for curvature in curvatures]
        self._plain_spans = list_plain_spans(manifest, self._regions)
        sizes = (math.prod(region.shape) for region in self._regions)
        self._bounds = list(accumulate(sizes, initial=0))

        def create_factors(index: int) -> tuple[Floats, Floats]:
            left, right = map(_compute_metrics, curvatures[index][1:])
            rows, columns = left.diagonal(0, 1, 2), right.diagonal(0, 1, 2).copy()
            np.multiply(rows[:, :, None], columns[:, None], self._get_blocks(self.diagonal, index))
            return left, right

        self._factors = process_parts(create_factors, range(len(curvatures)))

    def permute(self, vector: NDArray[Element]) -> NDArray[Element]:
        """Return shell 0 of `vector` in the metric's order."""
        result = np.empty(len(self.diagonal), vector.dtype)
        for index, region in enumerate(self._regions):
            self._get_blocks(result, index)[:] = region.read_blocks(vector)
        for part, permuted_part in self._pair_plain_spans():
            result[permuted_part] = vector[part]
        return result

    def unpermute(self, vector: NDArray[Element]) -> NDArray[Element]:
        result = np.empty_like(vector)
        for index, region in enumerate(self._regions):
            region.write_blocks(result, self._get_blocks(vector, index))
        for part, permuted_part in self._pair_plain_spans():
            result[part] = vector[permuted_part]
        return result

    def multiply(self, vector: Floats) -> Floats:
        """Replace `vector` with the product."""

        def multiply_region(index: int) -> None:
            (left, right), blocks = self._factors[index], self._get_blocks(vector, index)
            np.matmul(left @ blocks, right, out=blocks)

        process_parts(multiply_region, range(len(self._regions)))
        return vector

    def add_sparse_product(
        self, target: Floats, indices: NDArray[np.int64], values: NDArray[np.int8]
    ) -> None:
        """Add the product with the vector that has `values` at the ascending `indices`."""
        cuts = indices.searchsorted(self._bounds)
        for index in np.flatnonzero(np.diff(cuts)).tolist():
            part, blocks = slice(*cuts[index : index + 2]), self._get_blocks(target, index)
            offsets = indices[part] - self._bounds[index]
            blocks += _multiply_sparse(*self._factors[index], offsets, values[part])
        target[indices[cuts[-1] :]] += values[cuts[-1] :]

    def _get_blocks(self, vector: NDArray[Element], region_index: int) -> NDArray[Element]:
        start, stop = self._bounds[region_index : region_index + 2]
        return vector[start:stop].reshape(self._regions[region_index].shape)

    def _pair_plain_spans(self) -> Iterator[tuple[slice, slice]]:
        """Yield the flat and the permuted range of each tensor without factors."""
        stop = self._bounds[-1]
        for span in self._plain_spans:
            start, stop = stop, stop + span.stop - span.start
            yield slice(span.start, span.stop), slice(start, stop)


def _compute_metrics(spectrum: Spectrum) -> Floats:
    """Return a damped power of each factor, with a mean eigenvalue of 1."""
    values = spectrum.values**METRIC_POWER
    values = (values / values.mean(1, keepdims=True) + METRIC_DAMPING) / (1 + METRIC_DAMPING)
    metrics: Floats = spectrum.vectors * values[:, None] @ spectrum.vectors.swapaxes(-1, -2)
    return metrics


def _multiply_sparse(
    left: Floats, right: Floats, indices: NDArray[np.int64], values: NDArray[np.int8]
) -> Floats:
    """Return `left @ blocks @ right` for blocks with `values` at the ascending flat `indices`."""
    shape = len(left), left.shape[1], right.shape[1]
    numbers, rows, columns = np.unravel_index(indices, shape)
    ranks = np.arange(len(indices)) - numbers.searchsorted(numbers)
    if (rank_count := int(ranks.max()) + 1) > shape[1]:  # The dense product is then faster.
        blocks = np.zeros(shape, np.float32)
        blocks.put(indices, values)
        return left @ blocks @ right
    # Each value adds the outer product of a row of each factor, because those are symmetric.
    left_rows, right_rows = (np.zeros((len(left), rank_count, n), np.float32) for n in shape[1:])
    left_rows[numbers, ranks] = left[numbers, rows] * values[:, None]
    right_rows[numbers, ranks] = right[numbers, columns]
    return left_rows.swapaxes(-1, -2) @ right_rows

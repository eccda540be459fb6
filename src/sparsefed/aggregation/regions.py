"""Divides the kernels of shell 0 into blocks, which have Kronecker factors, and groups those.

A region's blocks share each NumPy call. With calls for each block, threads would mostly wait for
the GIL, which takes about 40 microseconds to pass on in a virtual machine.
"""

import math
from collections.abc import Iterator, Sequence
from typing import NamedTuple, TypeVar

import numpy as np
from numpy.typing import NDArray

from sparsefed.model.manifest import Manifest, Span

Element = TypeVar("Element", bound=np.generic)

# These two bound the time of a step. A block's eigendecomposition is cubic in its length.
BLOCK_LENGTH = 128
_MAXIMUM_FACTOR_ELEMENT_COUNT = 1 << 22
_MAXIMUM_BLOCK_COUNT = 8  # Of a region.


class Region(NamedTuple):
    """Adjacent blocks of one shape, in the `[output, input]` matrix of the joined `spans`."""

    spans: Sequence[Span]
    output_count: int
    rows: range
    columns: range
    block_count: int

    @property
    def shape(self) -> tuple[int, int, int]:
        return self.block_count, len(self.rows), len(self.columns) // self.block_count

    def read_blocks(self, vector: NDArray[Element]) -> NDArray[Element]:
        """Return a copy of the region's elements of the flat `vector`, with `shape`."""
        matrix = np.concatenate([view for view, _ in self._generate_views(vector)], axis=1)
        return matrix.reshape(len(self.rows), self.block_count, -1).swapaxes(0, 1)

    def write_blocks(self, vector: NDArray[Element], blocks: NDArray[Element]) -> None:
        matrix = blocks.swapaxes(0, 1).reshape(len(self.rows), -1)
        for view, offset in self._generate_views(vector):
            view[:] = matrix[:, offset : offset + view.shape[1]]

    def _generate_views(self, vector: NDArray[Element]) -> Iterator[tuple[NDArray[Element], int]]:
        """Yield each span's part, which may be empty, and its first column in the region."""
        start, stop, offset = self.columns.start, self.columns.stop, 0
        for span in self.spans:
            kernel = vector[span.start : span.stop].reshape(self.output_count, -1)
            yield (view := kernel[self.rows.start : self.rows.stop, start:stop]), offset
            start, stop = max(start - kernel.shape[1], 0), max(stop - kernel.shape[1], 0)
            offset += view.shape[1]


def list_regions(manifest: Manifest) -> list[Region]:
    """Join the kernels that share a layer's name and outputs, and split each result.

    A kernel whose factors would exceed the limit on their elements has no regions.
    """
    remaining_count = _MAXIMUM_FACTOR_ELEMENT_COUNT
    layers: dict[tuple[str, int], list[Span]] = {}
    for span in manifest.spans:
        name, shape = span.tensor.name, span.tensor.get_shape(manifest.widths[0])
        if span.shell > 0 or len(shape) < 2:
            continue
        size = span.stop - span.start
        aspect_ratio = min(shape[0], BLOCK_LENGTH) / min(size // shape[0], BLOCK_LENGTH)
        if (element_count := round(size * (aspect_ratio + 1 / aspect_ratio))) <= remaining_count:
            remaining_count -= element_count
            layers.setdefault((name.rpartition(".")[0] or name, shape[0]), []).append(span)
    return [
        Region(spans, output_count, rows, columns, block_count)
        for (_, output_count), spans in layers.items()
        for rows, _ in _split_axis(output_count, 1)
        for columns, block_count in _split_axis(
            sum(span.stop - span.start for span in spans) // output_count, _MAXIMUM_BLOCK_COUNT
        )
    ]


def list_plain_spans(manifest: Manifest, regions: Sequence[Region]) -> list[Span]:
    """Return the spans of shell 0 that lie in none of `regions`."""
    starts = {span.start for region in regions for span in region.spans}
    return [span for span in manifest.spans if span.shell == 0 and span.start not in starts]


def _split_axis(size: int, maximum_count: int) -> Iterator[tuple[range, int]]:
    """Yield ranges of up to `maximum_count` equal blocks, each with its number of blocks.

    The longer blocks come first. Stored factors depend on this.
    """
    total_count, stop = math.ceil(size / BLOCK_LENGTH), 0
    short_length, long_count = divmod(size, total_count)
    for length, count in (short_length + 1, long_count), (short_length, total_count - long_count):
        for remaining_count in range(count, 0, -maximum_count):
            block_count = min(remaining_count, maximum_count)
            start, stop = stop, stop + block_count * length
            yield range(start, stop), block_count

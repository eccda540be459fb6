"""The narrowest slice's tensors, for a forecast while training holds the memory for an array."""

from typing import Self, cast

from sparsefed.forecasting.architecture import KERNEL_SIZES, get_kernel_name
from sparsefed.forecasting.features import Floats
from sparsefed.forecasting.network import GRADIENT_CHUNK_SIZE
from sparsefed.model.layout import get_slice_spans
from sparsefed.model.manifest import Manifest
from sparsefed.model.weights import FlatWeights


class _StreamedKernel:
    """The part of an array's interface that a forward pass needs of a large kernel."""

    def __init__(self, weights: FlatWeights, start: int, size: int, row_count: int) -> None:
        self._weights, self._start = weights, start
        self.size, self.shape = size, (row_count, size // row_count)

    def __len__(self) -> int:
        return self.shape[0]

    def __getitem__(self, rows: slice) -> Floats:
        start, stop = (self._start + row * self.shape[1] for row in rows.indices(len(self))[:2])
        return self._weights[start:stop].reshape(-1, self.shape[1])

    def reshape(self, row_count: int, column_count: int) -> Self:
        assert (row_count, column_count) == (len(self), -1)
        return self


def stream_tensors(manifest: Manifest, weights: FlatWeights) -> dict[str, Floats]:
    """Like `unflatten_slice` for one shell. Kernels that `Network` reads in rows stay unread."""
    tensors, kernel_names = {}, {get_kernel_name(layer, 0) for layer in range(len(KERNEL_SIZES))}
    for span in get_slice_spans(manifest, 1):
        shape, size = span.tensor.get_shape(manifest.widths[0]), span.stop - span.start
        tensors[span.tensor.name] = (
            weights[span.start : span.stop].reshape(shape)
            if size <= GRADIENT_CHUNK_SIZE or span.tensor.name not in kernel_names
            else cast(Floats, _StreamedKernel(weights, span.start, size, shape[0]))
        )
    return tensors

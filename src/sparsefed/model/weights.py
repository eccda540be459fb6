"""Published weights: `version_0 + lattice_step * lattice`."""

import math
import zlib
from collections.abc import Callable, Iterator
from typing import Any, Protocol

import numpy as np
from numpy.typing import NDArray

from sparsefed.model.manifest import Manifest

# Temporaries of this many elements stay in the L2 cache, and add little to an agent's peak.
_CHUNK_SIZE = 1 << 14
_SAMPLES_PER_DRAW = 4
# The standard deviation of a uniform int16.
_SAMPLE_DEVIATION = 2**15 / math.sqrt(3)


class FlatWeights(Protocol):
    """A flat vector of weights: an array, or a file that is read in parts."""

    def __len__(self) -> int: ...

    def __getitem__(self, part: slice, /) -> NDArray[np.float32]: ...


class LatticeIndices(Protocol):
    """An array, or a stream whose parts can only be read in order."""

    def __len__(self) -> int: ...

    def __getitem__(self, part: slice, /) -> NDArray[np.signedinteger[Any]]: ...


def compute_weights(
    manifest: Manifest,
    lattice: LatticeIndices,
    initial_weights: FlatWeights | None = None,
    out: NDArray[np.float32] | None = None,
) -> NDArray[np.float32]:
    """Return the weights for `lattice`, which is a prefix of the model's lattice indices.

    Version 0 is the flat vector `initial_weights`, or else is drawn from the manifest's seed.
    The result is the same on every processor: each step is one correctly rounded operation.
    """
    weights = np.empty(len(lattice), np.float32) if out is None else out
    for part, chunk in generate_weight_chunks(manifest, lattice, initial_weights):
        weights[part] = chunk
    return weights


def generate_weight_chunks(
    manifest: Manifest,
    lattice: LatticeIndices,
    initial_weights: FlatWeights | None = None,
) -> Iterator[tuple[slice, NDArray[np.float32]]]:
    """Yield the result of `compute_weights` in small consecutive parts."""
    generator = np.random.PCG64(manifest.seed)
    for span in manifest.spans:
        span_stop = min(span.stop, len(lattice))
        for start in range(span.start, span_stop, _CHUNK_SIZE):
            part = slice(start, min(start + _CHUNK_SIZE, span_stop))
            chunk = lattice[part].astype(np.float32)
            chunk *= np.float32(span.tensor.lattice_step)
            if initial_weights is not None:
                chunk += initial_weights[part]
            elif span.tensor.initial_scale:
                chunk += _draw_uniform(generator, len(chunk), span.tensor.initial_scale)
            if initial_weights is None and span.tensor.initial_value:
                chunk += np.float32(span.tensor.initial_value)
            yield part, chunk


class WeightStream:
    """The result of `compute_weights` as `FlatWeights`, for one thread.

    Parts that are read in order take one pass. An earlier part starts a new one.
    """

    _part: slice
    _chunk: NDArray[np.float32]

    def __init__(
        self,
        manifest: Manifest,
        open_lattice: Callable[[], LatticeIndices],
        initial_weights: FlatWeights | None = None,
    ) -> None:
        self._manifest, self._initial_weights = manifest, initial_weights
        self._open_lattice = open_lattice
        self._start_pass()

    def __len__(self) -> int:
        return self._size

    def __getitem__(self, part: slice, /) -> NDArray[np.float32]:
        if part.start < self._part.start:
            self._start_pass()
        weights, start = np.empty(part.stop - part.start, np.float32), part.start
        while start < part.stop:
            while self._part.stop <= start:
                self._part, self._chunk = next(self._chunks)
            values = self._chunk[start - self._part.start : part.stop - self._part.start]
            weights[start - part.start :][: len(values)] = values
            start += len(values)
        return weights

    def _start_pass(self) -> None:
        lattice = self._open_lattice()
        self._size = len(lattice)
        self._chunks = generate_weight_chunks(self._manifest, lattice, self._initial_weights)
        self._part, self._chunk = next(self._chunks)


def _draw_uniform(generator: np.random.PCG64, count: int, deviation: float) -> NDArray[np.float32]:
    # NumPy guarantees the raw stream of PCG64 across releases, but not Generator's distributions.
    draws = generator.random_raw(math.ceil(count / _SAMPLES_PER_DRAW))
    samples = np.asarray(draws, "<u8").view("<i2")[:count].astype(np.float32)
    samples *= np.float32(deviation / _SAMPLE_DEVIATION)
    return samples


def compute_shell_checksum(lattice: NDArray[np.signedinteger[Any]]) -> int:
    """Return the CRC-32 of one shell's lattice indices, in little-endian byte order."""
    return zlib.crc32(np.ascontiguousarray(lattice, lattice.dtype.newbyteorder("<")).data)

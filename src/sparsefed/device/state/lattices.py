"""Deflated lattice indices, which the smallest tier reads without inflating all of them."""

import io
import zlib
from typing import Any

import numpy as np
from numpy.typing import NDArray

Lattice = NDArray[np.signedinteger]


class LatticeStream:
    """The `byte_count` bytes of indices that `data` inflates to, for one pass in order."""

    def __init__(self, data: bytes, dtype: np.dtype[Any], byte_count: int) -> None:
        self._file, self._inflater = io.BytesIO(data), zlib.decompressobj()
        self._dtype, self._byte_count = dtype, byte_count

    def __len__(self) -> int:
        return self._byte_count // self._dtype.itemsize

    def __getitem__(self, part: slice) -> Lattice:
        data, size = bytearray(), (part.stop - part.start) * self._dtype.itemsize
        while len(data) < size and not self._inflater.eof:
            deflated = self._inflater.unconsumed_tail or self._file.read(io.DEFAULT_BUFFER_SIZE)
            data += self._inflater.decompress(deflated, size - len(data))
        return np.frombuffer(data, self._dtype)


def deflate_lattice(lattice: Lattice) -> bytes:
    compressor = zlib.compressobj(strategy=zlib.Z_RLE)
    return compressor.compress(lattice.data) + compressor.flush()

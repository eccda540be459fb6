"""Reads a pretrained version 0 from flash, a part at a time."""

import os
import zlib
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import BinaryIO

import numpy as np
from numpy.typing import NDArray

from sparsefed.errors import InputError
from sparsefed.model.manifest import Manifest

_BLOCK_SIZE = 1 << 12


class WeightsFile:
    """The flat vector in the open .npy `file`. A read raises OSError if its content has changed.

    With a memory map, a read error or a truncation would end the process with SIGBUS.
    """

    def __init__(self, file: BinaryIO, parameter_count: int) -> None:
        self._file, self._size = file, parameter_count
        try:
            array = np.lib.format.open_memmap(Path(file.name), "r")
        except (ValueError, EOFError) as error:
            raise InputError(f"{file.name} is not a NumPy array file: {error}") from error
        if array.shape != (parameter_count,):
            raise InputError(
                f"{file.name} has shape {array.shape}, not ({parameter_count},), so it is not of "
                "the model in manifest.json; replace it, or delete it if that model is seeded"
            )
        self._dtype, self._data_offset = array.dtype, array.offset
        starts = range(0, parameter_count, _BLOCK_SIZE)
        self._checksums = [zlib.crc32(self._read_block(start)) for start in starts]

    def __len__(self) -> int:
        return self._size

    def __getitem__(self, part: slice) -> NDArray[np.float32]:
        start, stop, _ = part.indices(self._size)
        first_start, data = start - start % _BLOCK_SIZE, bytearray()
        for block_start in range(first_start, stop, _BLOCK_SIZE):
            block = self._read_block(block_start)
            if zlib.crc32(block) != self._checksums[block_start // _BLOCK_SIZE]:
                raise OSError(f"{self._file.name} has changed since the agent started")
            data += block
        values = np.frombuffer(data, self._dtype)[start - first_start : stop - first_start]
        return values.astype(np.float32, copy=False)

    def _read_block(self, start: int) -> bytes:
        item_size = self._dtype.itemsize
        size = min(_BLOCK_SIZE, self._size - start) * item_size
        return os.pread(self._file.fileno(), size, self._data_offset + start * item_size)


@contextmanager
def open_initial_weights(path: Path, manifest: Manifest) -> Iterator[WeightsFile | None]:
    # A dangling link is an error: version 0 from the seed would be another model.
    if path.exists() or path.is_symlink():
        with path.open("rb") as file:
            yield WeightsFile(file, manifest.parameter_count)
    else:
        yield None

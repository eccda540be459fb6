"""Validates an update, and decodes its start. Only for a large model does it import Numba."""

import math
from types import ModuleType

import numpy as np
from numpy.typing import NDArray

from sparsefed.compression import codec
from sparsefed.compression.blocks import parse_blocks

# The updates of a smaller model do not repay the seconds that compiling adds to a node's start.
_MINIMUM_PARAMETER_COUNT = 1 << 20

_kernel: ModuleType | None = None


def compile_validation(parameter_count: int) -> None:
    """Make the functions below use the kernels, in this process and in those that it forks."""
    global _kernel
    if parameter_count >= _MINIMUM_PARAMETER_COUNT:
        from sparsefed.aggregation import validation_kernel

        _kernel = validation_kernel
        _kernel.sum_squares(data := np.frombuffer(b"", np.uint8), 0)
        _kernel.decode_ternary_prefix(data, np.empty(0, np.int64), np.empty(0, np.float32))


def compute_update_norm(payload: bytes, size: int) -> float:
    """Return the norm of an update to a vector of `size` elements, or raise CodecError."""
    if _kernel:
        square_sum = _kernel.sum_squares(np.frombuffer(payload, np.uint8), size)
        if square_sum != _kernel.NOT_ACCEPTED:
            return math.sqrt(square_sum)
    return codec.inspect_update(payload, size).norm


def decode_prefix(payload: bytes, size: int) -> tuple[NDArray[np.int64], NDArray[np.float32]]:
    """Return the indices below `size` and their values. `compute_update_norm` has accepted them."""
    data = np.frombuffer(payload, np.uint8)
    if _kernel:
        indices, values = np.empty(size, np.int64), np.empty(size, np.float32)
        if (count := _kernel.decode_ternary_prefix(data, indices, values)) != _kernel.NOT_ACCEPTED:
            return indices[:count], values[:count]
    index_parts, value_parts = [np.zeros(0, np.int64)], [np.zeros(0, np.int64)]
    for block in parse_blocks(payload):
        if block.start >= size:
            break
        block_indices, block_values = block.decode(data, np.iinfo(np.int64).max)
        count = int(np.searchsorted(block_indices, size))
        index_parts.append(block_indices[:count])
        value_parts.append(block_values[:count])
    return np.concatenate(index_parts), np.concatenate(value_parts, dtype=np.float32)

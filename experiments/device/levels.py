"""A code for dense arrays of small unsigned integers. See journal/update-cost.md.

It was not adopted. `change_encoding.py` compares it with the others.

A level of `count` values is:

    u8        plane_count
    planes    plane p holds bit p of every value, in ceil(count / 8) bytes
    bitmap    as long as a plane: whether `value >> plane_count` is nonzero

The next level has those nonzero quotients, less 1. The level without any is the last. Each level
thus is a step of a Golomb code whose parameter follows the tail of the distribution.
"""

from typing import Any

import numpy as np
from numpy.typing import NDArray

from sparsefed.compression.rice import count_packed_bytes, pack_bits, unpack_bits

Codes = NDArray[np.unsignedinteger[Any]]

_MAXIMUM_NONZERO_SHARE = 0.62  # For a geometric distribution, one more plane is shorter above it.
_MINIMUM_SPLIT_COUNT = 128  # A further level of fewer values saves less than it costs in calls.
_PART_SIZE = 1 << 14  # The indices of a part stay below the smallest tier's threshold for `mmap`.


def encode_levels(values: Codes) -> bytes:
    """Encode `values`, which are overwritten."""
    fields = []
    while len(values):
        nonzero_limit = _MAXIMUM_NONZERO_SHARE * len(values) * (len(values) >= _MINIMUM_SPLIT_COUNT)
        planes = []
        while np.count_nonzero(values) > nonzero_limit:
            planes.append(pack_bits((values & 1).astype(np.uint8, copy=False)))
            values >>= 1
        is_nonzero = values != 0
        fields += [bytes([len(planes)]), *planes, pack_bits(is_nonzero)]
        values = np.concatenate([values[x].compress(is_nonzero[x]) for x in _list_parts(values)])
        values -= 1
    return b"".join(fields)


def decode_levels(data: NDArray[np.uint8], count: int, dtype: np.dtype[Any]) -> Codes:
    """Return the `count` values that `data` starts with."""
    values = np.zeros(count, dtype)
    if count == 0:
        return values
    row_count, row_length = int(data[0]) + 1, count_packed_bytes(count)
    stop = 1 + row_count * row_length
    *planes, bitmap = data[1:stop].reshape(row_count, row_length)
    is_nonzero = unpack_bits(bitmap, count).view(np.bool_)
    quotients = decode_levels(data[stop:], int(np.count_nonzero(is_nonzero)), dtype)
    quotients += 1
    for part in _list_parts(values):
        indices = is_nonzero[part].nonzero()[0]
        values[part][indices], quotients = quotients[: len(indices)], quotients[len(indices) :]
    for plane in reversed(planes):
        values += values
        values += unpack_bits(plane, count)
    return values


def _list_parts(values: Codes) -> list[slice]:
    return [slice(start, start + _PART_SIZE) for start in range(0, len(values), _PART_SIZE)]

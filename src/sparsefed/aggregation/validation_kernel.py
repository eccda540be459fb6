"""`codec.inspect_update` for ternary blocks, compiled: a real update has dozens of small blocks.

The kernel only accepts. The codec judges every other payload, so it alone defines the errors.
"""

import math
from typing import Any, cast

import numba
import numpy as np
from numpy.typing import NDArray

from sparsefed.aggregation.intrinsics import count_byte_ones
from sparsefed.compression import codec
from sparsefed.compression.blocks import BLOCK_SIZE, FORMAT_VERSION, MAXIMUM_MAGNITUDE
from sparsefed.compression.rice import PARAMETER_LIMIT

# The updates of a smaller model do not repay the seconds that compiling adds to a node's start.
_MINIMUM_PARAMETER_COUNT = 1 << 20
_MAXIMUM_VARINT_BITS = 35
_NOT_ACCEPTED = -1


def compile_validation(parameter_count: int) -> None:
    """Make `compute_update_norm` use the kernel, in this process and in those that it forks."""
    if parameter_count >= _MINIMUM_PARAMETER_COUNT:
        _sum_squares(np.frombuffer(b"", np.uint8), 0)


def compute_update_norm(payload: bytes, size: int) -> float:
    """Return the norm of an update to a vector of `size` elements, or raise CodecError."""
    if cast(Any, _sum_squares).signatures:
        square_sum = _sum_squares(np.frombuffer(payload, np.uint8), size)
        if square_sum != _NOT_ACCEPTED:
            return math.sqrt(square_sum)
    return codec.inspect_update(payload, size).norm


@numba.njit()
def _sum_squares(data: NDArray[np.uint8], size: int) -> float:
    offset = previous_stop = 0
    square_sum = 0.0
    header: NDArray[Any] = np.empty(6, np.int64)
    while offset < len(data):
        offset = _read_header(data, offset, header)
        format_version, start, count, magnitude, excess_count, rice_header = header
        unary_length, parameter = divmod(rice_header, PARAMETER_LIMIT)
        plane_length = (count + 7) // 8
        stop_offset = offset + (parameter + 1) * plane_length + unary_length
        if (
            offset == _NOT_ACCEPTED
            or stop_offset > len(data)
            or format_version != FORMAT_VERSION
            or excess_count > 0
            or unary_length == 0
            or not (0 < count <= BLOCK_SIZE and 0 < magnitude <= MAXIMUM_MAGNITUDE)
        ):
            return _NOT_ACCEPTED
        gap_sum = _sum_rice_values(data, offset, count, parameter, unary_length)
        stop = start + count + gap_sum
        is_in_one_range = start // BLOCK_SIZE == (stop - 1) // BLOCK_SIZE
        if gap_sum < 0 or start < previous_stop or stop > size or not is_in_one_range:
            return _NOT_ACCEPTED
        offset, previous_stop = stop_offset, stop
        square_sum += count * float(magnitude * magnitude)
    return square_sum


@numba.njit(inline="always")
def _read_header(data: NDArray[np.uint8], offset: int, fields: NDArray[np.int64]) -> int:
    """Fill `fields` with varints, and return the offset after them."""
    index = shift = value = 0
    while index < len(fields) and offset < len(data) and shift < _MAXIMUM_VARINT_BITS:
        byte = int(data[offset])
        value |= (byte & 0x7F) << shift
        offset, shift = offset + 1, shift + 7
        if byte < 0x80:
            fields[index] = value
            index, shift, value = index + 1, 0, 0
    return offset if index == len(fields) else _NOT_ACCEPTED


@numba.njit()
def _sum_rice_values(
    data: NDArray[np.uint8], offset: int, count: int, parameter: int, unary_length: int
) -> int:
    """Like `RiceSequence.compute_total`, for a sequence that lies inside `data`."""
    total, plane_length = 0, (count + 7) // 8
    for plane in range(parameter):
        total += _count_ones(data, offset, plane_length) << plane
        offset += plane_length
        if count % 8 and data[offset - 1] >> (count % 8):
            return _NOT_ACCEPTED
    last_byte, bit_count = int(data[offset + unary_length - 1]), 8 * (unary_length - 1)
    if last_byte == 0 or _count_ones(data, offset, unary_length) != count:
        return _NOT_ACCEPTED
    for bit in range(8):
        bit_count += last_byte >> bit > 0
    # A larger quotient cannot be valid, and its shift could overflow.
    return total + (min(bit_count - count, BLOCK_SIZE) << parameter)


@numba.njit()
def _count_ones(data: NDArray[np.uint8], offset: int, length: int) -> int:
    total = 0
    for index in range(length):  # With an unsigned index, LLVM vectorizes the loop.
        total += count_byte_ones(data[np.uint64(offset + index)])
    return total

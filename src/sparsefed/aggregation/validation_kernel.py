"""`codec.inspect_update` for ternary blocks, compiled: a real update has dozens of small blocks.

The kernel only accepts. The codec judges every other payload, so it alone defines the errors.
"""

from typing import Any

import numba
import numpy as np
from numpy.typing import NDArray

from sparsefed.aggregation.intrinsics import count_byte_ones
from sparsefed.compression.blocks import BLOCK_SIZE, FORMAT_VERSION, MAXIMUM_MAGNITUDE
from sparsefed.compression.rice import PARAMETER_LIMIT

_MAXIMUM_VARINT_BITS = 35
NOT_ACCEPTED = -1


@numba.njit()
def decode_ternary_prefix(
    data: NDArray[np.uint8], indices: NDArray[np.int64], values: NDArray[np.float32]
) -> int:
    """Fill the arrays with the values whose indices are below their length. Return the count."""
    offset = total_count = 0
    header: NDArray[Any] = np.empty(6, np.int64)
    while offset < len(data):
        offset = _read_header(data, offset, header)
        if offset == NOT_ACCEPTED or header[4] > 0:
            return NOT_ACCEPTED
        index, count, parameter = header[1] - 1, header[2], header[5] % PARAMETER_LIMIT
        plane_length = (count + 7) >> 3
        position = 8 * (offset + parameter * plane_length)
        signs_offset = (position >> 3) + header[5] // PARAMETER_LIMIT
        for rank in range(count):
            gap = 0
            while not data[position >> 3] >> (position & 7) & 1:
                position, gap = position + 1, gap + 1
            position += 1
            for plane in range(parameter - 1, -1, -1):
                byte = data[offset + plane * plane_length + (rank >> 3)]
                gap = 2 * gap + (byte >> (rank & 7) & 1)
            index += gap + 1
            if index >= len(indices):
                return total_count
            sign = data[signs_offset + (rank >> 3)] >> (rank & 7) & 1
            indices[total_count], values[total_count] = index, header[3] * (1 - 2 * sign)
            total_count += 1
        offset = signs_offset + plane_length
    return total_count


@numba.njit()
def sum_squares(data: NDArray[np.uint8], size: int) -> float:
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
            offset == NOT_ACCEPTED
            or stop_offset > len(data)
            or format_version != FORMAT_VERSION
            or excess_count > 0
            or unary_length == 0
            or not (0 < count <= BLOCK_SIZE and 0 < magnitude <= MAXIMUM_MAGNITUDE)
        ):
            return NOT_ACCEPTED
        gap_sum = _sum_rice_values(data, offset, count, parameter, unary_length)
        stop = start + count + gap_sum
        is_in_one_range = start // BLOCK_SIZE == (stop - 1) // BLOCK_SIZE
        if gap_sum < 0 or start < previous_stop or stop > size or not is_in_one_range:
            return NOT_ACCEPTED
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
    return offset if index == len(fields) else NOT_ACCEPTED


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
            return NOT_ACCEPTED
    last_byte, bit_count = int(data[offset + unary_length - 1]), 8 * (unary_length - 1)
    if last_byte == 0 or _count_ones(data, offset, unary_length) != count:
        return NOT_ACCEPTED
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

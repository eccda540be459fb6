"""Adds the moves of many versions and encodes their sum, in one compiled call without the GIL.

The result has the bytes of `codec.encode_sparse`, which defines the format. The sum is built in
tiles that fit the processor's cache, and a bitmap marks the elements that have a move. Numba checks
no bounds, so each buffer is allocated for the worst case. See journal/check-in-burst.md.
"""

from typing import Any

import numba
import numpy as np
from numpy import uint64
from numpy.typing import NDArray

from sparsefed.aggregation.intrinsics import count_byte_ones
from sparsefed.compression.blocks import BLOCK_SIZE, FORMAT_VERSION
from sparsefed.compression.codec import MAXIMUM_ENCODED_COUNT
from sparsefed.compression.rice import PARAMETER_LIMIT

_TILE_SIZE = 1 << 15
# A Rice code needs at most 2 bits more for each value than the mean value has.
_MAXIMUM_VALUE_BYTES = 10
_MAXIMUM_BLOCK_OVERHEAD_BYTES = 256
_LOW_BIT_MASK = uint64(0x0101010101010101)
# Moves the low bits of 8 bytes into the top byte.
_PACKING_FACTOR = uint64(0x0102040810204080)

# A cast to np.int64 keeps Numba from compiling a function again for each literal argument.
Scalar = Any
Bytes = NDArray[np.uint8]
Integers = NDArray[np.int32]


def encode_sum(indices: bytes, values: bytes, size: int, sum_bit_count: int) -> bytes:
    """Encode the sum of int8 `values` at int32 `indices`, which are below `size`.

    Each sum wraps around like a signed integer of `sum_bit_count` bits. The time grows with the
    number of ascending runs in `indices`.
    """
    block_count = size // BLOCK_SIZE + len(values) // MAXIMUM_ENCODED_COUNT + 1
    output = np.empty(
        len(values) * _MAXIMUM_VALUE_BYTES + block_count * _MAXIMUM_BLOCK_OVERHEAD_BYTES, np.uint8
    )
    length = _write_sum(
        output,
        np.frombuffer(indices, np.int32),
        np.frombuffer(values, np.int8),
        size,
        64 - sum_bit_count,
        np.empty((5, min(len(values), BLOCK_SIZE) + 1), np.int32),
        np.empty(len(values) + 1, np.int64),
        np.empty(len(values), np.int64),
        np.zeros(_TILE_SIZE, np.int32),
        np.zeros(_TILE_SIZE // 64, uint64),
        (words := np.empty(MAXIMUM_ENCODED_COUNT // 8, "<u8")),
        words.view(np.uint8),
    )
    return output[:length].tobytes()


@numba.njit(nogil=True)
def _write_sum(
    output: Bytes,
    indices: Integers,
    values: NDArray[np.int8],
    size: int,
    wrap_shift: int,
    buffers: Integers,
    run_bounds: NDArray[np.int64],
    cursors: NDArray[np.int64],
    tile: Integers,
    bitmap: NDArray[np.uint64],
    words: NDArray[np.uint64],
    word_bytes: Bytes,
) -> int:
    """Return the length of the payload. `word_bytes` is a view of `words`."""
    run_count = 0
    for position in range(len(indices)):
        if position == 0 or indices[uint64(position)] < indices[uint64(position - 1)]:
            run_bounds[run_count] = cursors[run_count] = position
            run_count += 1
    run_bounds[run_count] = len(indices)
    sum_indices, sums, count = buffers[0], buffers[1], 0
    offset: Scalar = np.int64(0)
    for tile_start in range(0, size, _TILE_SIZE):
        tile_stop = tile_start + _TILE_SIZE
        for run in range(run_count):
            cursor, run_stop = cursors[run], run_bounds[run + 1]
            while cursor < run_stop and indices[uint64(cursor)] < tile_stop:
                element = uint64(indices[uint64(cursor)] - tile_start)
                tile[element] += values[uint64(cursor)]
                bitmap[element >> uint64(6)] |= uint64(1) << (element & uint64(63))
                cursor += 1
            cursors[run] = cursor
        for word_index in range(_TILE_SIZE // 64):
            word, bitmap[word_index] = bitmap[word_index], 0
            while word:
                element = uint64(64 * word_index) + count_byte_ones(~word & (word - uint64(1)))
                word &= word - uint64(1)
                total, tile[element] = np.int64(tile[element]) << wrap_shift >> wrap_shift, 0
                sum_indices[uint64(count)] = tile_start + np.int64(element)
                sums[uint64(count)] = total
                count += int(total != 0)
        if tile_stop % BLOCK_SIZE == 0 or tile_stop >= size:
            for first in range(0, count, MAXIMUM_ENCODED_COUNT):
                stop = min(first + MAXIMUM_ENCODED_COUNT, count)
                block = sum_indices[first:stop], sums[first:stop]
                offset = _write_block(output, offset, *block, buffers, words, word_bytes)
            count = 0
    return int(offset)


@numba.njit()
def _write_block(
    output: Bytes,
    offset: Scalar,
    indices: Integers,
    values: Integers,
    buffers: Integers,
    words: NDArray[np.uint64],
    word_bytes: Bytes,
) -> int:
    """Like `blocks.encode_block`. Each `_write_` helper returns the offset after its field."""
    count, magnitude = len(indices), abs(values[0])
    gaps, excess_gaps, amounts = buffers[2][:count], buffers[3], buffers[4]
    gaps[0] = 0
    for rank in range(count - 1):
        gaps[rank + 1] = indices[rank + 1] - indices[rank] - 1
    for rank in range(count):
        magnitude = min(magnitude, abs(values[rank]))
    excess_count = next_rank = 0
    for rank in range(count):
        amount = abs(values[rank]) - magnitude - 1
        excess_gaps[uint64(excess_count)], amounts[uint64(excess_count)] = rank - next_rank, amount
        excess_count += int(amount >= 0)
        next_rank = rank + 1 if amount >= 0 else next_rank
    for field in FORMAT_VERSION, np.int64(indices[0]), count, np.int64(magnitude), excess_count:
        offset = _write_varint(output, offset, field)
    offset = _write_rice(output, offset, gaps, words, word_bytes)
    offset = _write_planes(output, offset, values, np.int64(31), np.int64(32), words, word_bytes)
    if excess_count:
        offset = _write_rice(output, offset, excess_gaps[:excess_count], words, word_bytes)
        offset = _write_rice(output, offset, amounts[:excess_count], words, word_bytes)
    return int(offset)


@numba.njit()
def _write_rice(
    output: Bytes, offset: Scalar, values: Integers, words: NDArray[np.uint64], word_bytes: Bytes
) -> int:
    """Like `rice.encode_rice`."""
    count, parameter = len(values), np.int64(0)
    mean = _sum_quotients(values, parameter) // count
    while mean >> parameter:
        parameter += 1
    zero_count = _sum_quotients(values, parameter)
    while parameter > 0:
        next_zero_count = _sum_quotients(values, parameter - 1)
        if next_zero_count - zero_count > 8 * ((count + 7) >> 3):
            break
        parameter, zero_count = parameter - 1, next_zero_count
    unary_length = (zero_count + count + 7) >> 3
    offset = _write_varint(output, offset, unary_length * PARAMETER_LIMIT + parameter)
    offset = _write_planes(output, offset, values, np.int64(0), parameter, words, word_bytes)
    for index in range(unary_length):
        output[uint64(offset + index)] = 0
    position = 8 * offset - 1
    for rank in range(count):
        position += (values[rank] >> parameter) + 1
        output[uint64(position >> 3)] |= 1 << (position & 7)
    return int(offset + unary_length)


@numba.njit()
def _sum_quotients(values: Integers, parameter: Scalar) -> int:
    total = 0
    for rank in range(len(values)):
        total += values[rank] >> parameter
    return total


@numba.njit()
def _write_planes(
    output: Bytes,
    offset: Scalar,
    values: Integers,
    first_plane: Scalar,
    stop_plane: Scalar,
    words: NDArray[np.uint64],
    word_bytes: Bytes,
) -> int:
    plane_length = (len(values) + 7) >> 3
    for plane in range(first_plane, stop_plane):
        shift = (plane - first_plane) & 7
        if shift == 0:
            words[plane_length - 1] = 0
            for rank in range(len(values)):
                word_bytes[rank] = values[rank] >> plane
        for index in range(plane_length):
            bits = words[index] >> uint64(shift) & _LOW_BIT_MASK
            output[uint64(offset + index)] = bits * _PACKING_FACTOR >> uint64(56)
        offset += plane_length
    return int(offset)


@numba.njit()
def _write_varint(output: Bytes, offset: Scalar, value: Scalar) -> int:
    while value >= 0x80:
        output[offset] = value & 0x7F | 0x80
        offset, value = offset + 1, value >> 7
    output[offset] = value
    return int(offset + 1)

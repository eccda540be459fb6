"""Adds many ternary blocks to a large sum with few cache misses and few instructions.

At 1% density, each value of an update falls on a cache line of its own, so adding updates one by
one runs at the latency of memory. Here all blocks advance together through the sum, by chunks of
values, so the part that they touch stays in the L2 cache. A chunk is decoded by vector
instructions into arrays in the L1 cache. See journal/merge-kernel.md.

Numba checks no bounds, and with unsigned indices not even the sign. So `_parse_blocks` checks every
offset and count that the other kernels use.
"""

from concurrent.futures import ThreadPoolExecutor
from typing import Any

import numba
import numpy as np
from numpy import uint64
from numpy.typing import NDArray

from sparsefed.aggregation.intrinsics import prefetch_element, store_shifted_row
from sparsefed.compression.blocks import BLOCK_SIZE, FORMAT_VERSION
from sparsefed.compression.codec import add_payload
from sparsefed.compression.rice import PARAMETER_LIMIT
from sparsefed.compression.varint import Buffer, CodecError

_THREAD_COUNT = 3
_TILE_SIZE = 1 << 15
_CHUNK_SIZE = 1024
_CACHE_LINE_BYTES = 64
# More than any field needs, and too few for a sum of offsets to overflow.
_MAXIMUM_VARINT_BITS = 56

# `offset` and `stop_offset` delimit a block in the payloads.
_BLOCK_DTYPE = np.dtype(
    [
        (name, np.int64)
        for name in (
            *("offset", "stop_offset", "start", "value_count", "magnitude", "excess_count"),
            *("parameter", "planes_offset", "unary_offset", "signs_offset"),
        )
    ]
)
# Of a block's first `rank` values: the zero bits in the unary code, and their last index without
# the quotients.
_CURSOR_DTYPE = np.dtype([(name, np.int64) for name in ("rank", "zero_count", "low_index")])

_BITS = np.unpackbits(np.arange(256, dtype=np.uint8)[:, None], axis=1, bitorder="little")
# By the value of a byte: its one bits; the zero bits before each of them; its signs as 8 int8.
_ONE_COUNTS = _BITS.sum(axis=1, dtype=np.int8)
_ZERO_COUNTS = np.uint32(np.argsort(1 - _BITS, axis=1, stable=True) - np.arange(8)).ravel()
_SIGNS = (1 - 2 * _BITS.view(np.int8)).view(uint64).ravel()

Blocks = NDArray[np.void]
Sums = NDArray[np.signedinteger[Any]]

_threads = ThreadPoolExecutor(_THREAD_COUNT, "merge")


def add_updates(sums: Sums, payloads: Buffer) -> None:
    """Add concatenated `payloads`, each of which `inspect_update` has accepted, to `sums`.

    Other bytes give a meaningless sum or CodecError, but never an access outside an array.
    """
    data = _view_bytes(payloads)
    blocks = _parse_blocks(data)
    if (blocks["start"] >= len(sums)).any():
        raise CodecError(f"index {blocks['start'].max()} is outside a vector of size {len(sums)}")
    is_ternary = blocks["excess_count"] == 0
    for block in blocks[~is_ternary]:
        add_payload(sums, data[block["offset"] : block["stop_offset"]].data)
    range_indices = np.where(is_ternary, blocks["start"] // BLOCK_SIZE, -1)

    def add_range(range_index: int) -> None:
        range_sums = sums[range_index * BLOCK_SIZE :][:BLOCK_SIZE]
        _add_blocks(range_sums, data, blocks.compress(range_indices == range_index))

    # The ranges are disjoint, and the kernels release the GIL.
    list(_threads.map(add_range, np.unique(range_indices[is_ternary])))


def compute_change_bound(payloads: Buffer) -> float:
    """Return an upper bound of what `add_updates` adds to or subtracts from any one sum."""
    blocks = _parse_blocks(_view_bytes(payloads))
    return np.inf if blocks["excess_count"].any() else float(blocks["magnitude"].sum(dtype=float))


def _view_bytes(payloads: Buffer) -> NDArray[np.uint8]:
    # Numba would compile the kernels once more for a writable array.
    return np.frombuffer(memoryview(payloads).toreadonly(), np.uint8)


@numba.njit(nogil=True)
def _parse_blocks(data: NDArray[np.uint8]) -> Blocks:
    """Locate the blocks as `compression.blocks.parse_blocks` does, and check their extents."""
    blocks = np.empty(1024, _BLOCK_DTYPE)
    block_count = offset = 0
    while offset < len(data):
        if block_count == len(blocks):
            blocks = np.concatenate((blocks, blocks))
        block = blocks[block_count]
        block_count += 1
        block["offset"] = offset
        format_version, offset = _read_varint(data, offset)
        block["start"], offset = _read_varint(data, offset)
        block["value_count"], offset = _read_varint(data, offset)
        block["magnitude"], offset = _read_varint(data, offset)
        block["excess_count"], offset = _read_varint(data, offset)
        if format_version != FORMAT_VERSION or not 0 < block["value_count"] <= BLOCK_SIZE:
            raise CodecError("a block has an invalid format version or value count")
        block["parameter"], block["planes_offset"], block["unary_offset"], offset = _read_rice(
            data, offset, block["value_count"]
        )
        block["signs_offset"] = offset
        offset += (block["value_count"] + 7) // 8
        for _ in range(2 if block["excess_count"] else 0):
            offset = _read_rice(data, offset, block["excess_count"])[3]
        if offset > len(data):
            raise CodecError("the payloads end inside a block")
        block["stop_offset"] = offset
    return blocks[:block_count]


@numba.njit(nogil=True)
def _read_varint(data: NDArray[np.uint8], offset: int) -> tuple[int, int]:
    """Return the value and the offset after it."""
    value, shift = np.int64(0), 0
    while offset < len(data):
        byte = np.int64(data[offset])
        if shift < _MAXIMUM_VARINT_BITS:
            value |= (byte & 0x7F) << shift
        elif byte & 0x7F:
            break
        offset, shift = offset + 1, shift + 7
        if byte < 0x80:
            return int(value), offset
    raise CodecError("a varint is truncated or too large")


@numba.njit(nogil=True)
def _read_rice(data: NDArray[np.uint8], offset: int, count: int) -> tuple[int, int, int, int]:
    """Return the parameter, and the offsets of the planes, the unary code and the end."""
    header, planes_offset = _read_varint(data, offset)
    unary_length, parameter = divmod(header, PARAMETER_LIMIT)
    if unary_length == 0:
        raise CodecError("a Rice sequence has no unary code")
    unary_offset = planes_offset + parameter * ((count + 7) // 8)
    return parameter, planes_offset, unary_offset, unary_offset + unary_length


@numba.njit(nogil=True)
def _add_blocks(sums: Sums, data: NDArray[np.uint8], blocks: Blocks) -> None:
    """Add `blocks` to `sums`, which is their range of BLOCK_SIZE indices."""
    cursors, next_indices = np.empty(len(blocks), _CURSOR_DTYPE), np.empty(len(blocks), np.int64)
    for index in range(len(blocks)):
        next_indices[index] = blocks[index]["start"] % BLOCK_SIZE
        cursor = cursors[index]
        cursor["rank"], cursor["zero_count"], cursor["low_index"] = 0, 0, next_indices[index] - 1
    high_parts = np.empty(_CHUNK_SIZE + 8, np.uint32)
    low_words, sign_words = np.empty(_CHUNK_SIZE // 8, uint64), np.empty(_CHUNK_SIZE // 8, uint64)
    low_bits, signs = low_words.view(np.uint8), sign_words.view(np.int8)
    for tile_stop in range(_TILE_SIZE, BLOCK_SIZE + 2 * _TILE_SIZE, _TILE_SIZE):
        # The part of the sum that this tile's chunks enter, at 1% density.
        start = min(tile_stop + 2 * _TILE_SIZE, len(sums))
        for index in range(start, min(start + _TILE_SIZE, len(sums)), _CACHE_LINE_BYTES // 4):
            prefetch_element(sums, index)
        for block_index in range(len(blocks)):
            if block_index + 1 < len(blocks) and next_indices[block_index + 1] < tile_stop:
                _prefetch_chunk(data, blocks[block_index + 1], cursors[block_index + 1])
            # A chunk may extend beyond the tile, which only orders the work.
            while next_indices[block_index] < tile_stop:
                block, cursor = blocks[block_index], cursors[block_index]
                count = min(block["value_count"] - cursor["rank"], _CHUNK_SIZE)
                # The callees raise nothing, or Numba would count references to their arrays.
                if not _decode_quotients(data, block, cursor, count, high_parts):
                    raise CodecError("a block has fewer indices than its value count")
                _decode_planes(data, block, cursor["rank"], count, low_words, sign_words)
                wide_sum = _add_wide_planes(data, block, cursor["rank"], count, high_parts)
                index = _add_chunk(sums, block, cursor, count, high_parts, low_bits, signs)
                if index >= len(sums):
                    raise CodecError("a block has an index outside the vector")
                cursor["rank"] += count
                cursor["low_index"] += wide_sum
                is_finished = cursor["rank"] == block["value_count"]
                next_indices[block_index] = 2 * BLOCK_SIZE if is_finished else index + 1


@numba.njit(nogil=True)
def _prefetch_chunk(data: NDArray[np.uint8], block: np.void, cursor: np.void) -> None:
    """A chunk lies in about ten places, and the processor follows far fewer streams."""
    first_byte, plane_length = cursor["rank"] // 8, (block["value_count"] + 7) // 8
    unary_offset = block["unary_offset"] + (cursor["rank"] + cursor["zero_count"]) // 8
    for extra_bytes in range(0, _CHUNK_SIZE // 8 + 1, _CACHE_LINE_BYTES):
        for plane in range(block["parameter"]):
            prefetch_element(
                data, block["planes_offset"] + plane * plane_length + first_byte + extra_bytes
            )
        prefetch_element(data, block["signs_offset"] + first_byte + extra_bytes)
        prefetch_element(data, unary_offset + 2 * extra_bytes)
        prefetch_element(data, unary_offset + 2 * extra_bytes + _CACHE_LINE_BYTES)


@numba.njit(nogil=True)
def _add_chunk(
    sums: Sums,
    block: np.void,
    cursor: np.void,
    count: int,
    high_parts: NDArray[np.uint32],
    low_bits: NDArray[np.uint8],
    signs: NDArray[np.int8],
) -> int:
    """Return the last index. Add the values only if it is inside `sums`."""
    low_index, magnitude = cursor["low_index"], block["magnitude"]
    low_sum = largest_part = np.uint32(0)
    for rank in range(uint64(count)):
        low_sum = np.uint32(low_sum + low_bits[rank])
        largest_part = max(largest_part, high_parts[rank])  # Invalid ones can have overflowed.
    cursor["low_index"] += count + np.int64(low_sum)
    last_index: int = cursor["low_index"] + np.int64(largest_part)
    for rank in range(uint64(count if last_index < len(sums) else 0)):
        low_index += np.int64(low_bits[rank]) + 1
        sums[uint64(low_index) + high_parts[rank]] += magnitude * signs[rank]
    return last_index


@numba.njit(nogil=True)
def _decode_quotients(
    data: NDArray[np.uint8],
    block: np.void,
    cursor: np.void,
    count: int,
    high_parts: NDArray[np.uint32],
) -> bool:
    """Store the shifted running sums of the next `count` quotients, unless the code ends first."""
    parameter, bit_position = block["parameter"], cursor["rank"] + cursor["zero_count"]
    offset, stop_offset = block["unary_offset"] + (bit_position >> 3), block["signs_offset"]
    # The masked bits of the first byte would count as zeros.
    zero_count, mask = cursor["zero_count"] - (bit_position & 7), 0xFF << (bit_position & 7)
    rank = 0
    while rank < count and offset < stop_offset:
        byte = uint64(data[uint64(offset)] & mask)
        store_shifted_row(high_parts, rank, _ZERO_COUNTS, 8 * np.int64(byte), zero_count, parameter)
        one_count = int(_ONE_COUNTS[byte])
        rank, zero_count, offset, mask = (
            rank + one_count,
            zero_count + 8 - one_count,
            offset + 1,
            -1,
        )
    cursor["zero_count"] = high_parts[count - 1] >> parameter
    return rank >= count


@numba.njit(nogil=True)
def _decode_planes(
    data: NDArray[np.uint8],
    block: np.void,
    first_rank: int,
    count: int,
    low_words: NDArray[uint64],
    sign_words: NDArray[uint64],
) -> None:
    """Turn the lowest 8 bit planes and the signs into one byte per value."""
    word_count, plane_length = (count + 7) // 8, (block["value_count"] + 7) // 8
    offset = block["signs_offset"] + first_rank // 8
    for index in range(word_count):
        sign_words[uint64(index)] = _SIGNS[data[uint64(offset + index)]]
    for index in range(word_count):
        low_words[uint64(index)] = 0
    for plane in range(min(block["parameter"], 8)):
        offset = block["planes_offset"] + plane * plane_length + first_rank // 8
        for index in range(word_count):
            low_words[uint64(index)] |= uint64(data[uint64(offset + index)]) << uint64(8 * plane)
    for index in range(word_count if block["parameter"] else 0):
        word = _swap_bits(low_words[uint64(index)], uint64(7), uint64(0x00AA00AA00AA00AA))
        word = _swap_bits(word, uint64(14), uint64(0x0000CCCC0000CCCC))
        low_words[uint64(index)] = _swap_bits(word, uint64(28), uint64(0x00000000F0F0F0F0))


@numba.njit(nogil=True)
def _add_wide_planes(
    data: NDArray[np.uint8],
    block: np.void,
    first_rank: int,
    count: int,
    high_parts: NDArray[np.uint32],
) -> int:
    """Add the running sums of the further planes, which few values have. Return their total."""
    total, plane_length = 0, (block["value_count"] + 7) // 8
    for plane in range(8, block["parameter"]):
        offset, plane_sum = block["planes_offset"] + plane * plane_length + first_rank // 8, 0
        for rank in range(count):
            plane_sum += (int(data[uint64(offset + (rank >> 3))]) >> (rank & 7) & 1) << plane
            high_parts[uint64(rank)] += plane_sum
        total += plane_sum
    return total


@numba.njit(nogil=True)
def _swap_bits(word: uint64, distance: uint64, mask: uint64) -> uint64:
    """Exchange the bits of `mask` with those `distance` positions higher."""
    difference = (word ^ word >> distance) & mask
    return word ^ difference ^ difference << distance

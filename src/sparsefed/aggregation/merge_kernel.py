"""Adds many ternary blocks to a large sum with few cache misses.

At 1% density, each value of an update falls on a cache line of its own, so adding updates one by
one runs at the latency of memory. Here all blocks of a group advance together through one tile of
the sum at a time, which stays in the L2 cache. See journal/merge-kernel.md.

Numba checks no bounds, and with unsigned indices not even the sign. So `_parse_blocks` checks every
offset and count that the other kernels use.
"""

import threading
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from typing import Any, cast

import numba
import numpy as np
from numba.cpython.unsafe import numbers
from numpy import uint64
from numpy.typing import NDArray

from sparsefed.compression.blocks import BLOCK_SIZE, FORMAT_VERSION
from sparsefed.compression.codec import add_payload
from sparsefed.compression.rice import PARAMETER_LIMIT
from sparsefed.compression.varint import Buffer, CodecError

_THREAD_COUNT = 3
_TILE_SIZE = 1 << 15
_GROUP_VALUE_COUNT = 1 << 22
# The low bits of a gap must fit one byte. Sparser blocks have few values.
_MAXIMUM_PARAMETER = 8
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
# A block's next value has the bytes `rank` of the transposed planes and the lowest set bit of
# `word`. Its index in the tile is `base + low bits + (bit position << parameter)`.
_CURSOR_DTYPE = np.dtype(
    [(name, uint64) for name in ("rank", "stop_rank", "word")]
    + [(name, np.int64) for name in ("word_offset", "base")]
)

Blocks = NDArray[np.void]
Sums = NDArray[np.signedinteger[Any]]

_count_trailing_zeros = cast(Callable[[uint64], uint64], numbers.trailing_zeros)


class _Buffers(threading.local):
    """Reused, because faulting in new pages would cost as much as decoding."""

    def __init__(self) -> None:
        word_count = (_GROUP_VALUE_COUNT + BLOCK_SIZE) // 8
        self.low_words, self.sign_words = np.empty((2, word_count), uint64)


_buffers = _Buffers()
_threads = ThreadPoolExecutor(_THREAD_COUNT, "merge")


def add_updates(sums: Sums, payloads: Buffer) -> None:
    """Add concatenated `payloads`, each of which `inspect_update` has accepted, to `sums`.

    Other bytes give a meaningless sum or CodecError, but never an access outside an array.
    """
    data = _view_bytes(payloads)
    blocks = _parse_blocks(data)
    if (blocks["start"] >= len(sums)).any():
        raise CodecError(f"index {blocks['start'].max()} is outside a vector of size {len(sums)}")
    is_ternary, is_dense = blocks["excess_count"] == 0, blocks["parameter"] <= _MAXIMUM_PARAMETER
    for block in blocks[~is_ternary]:
        add_payload(sums, data[block["offset"] : block["stop_offset"]].data)
    _add_sparse_blocks(sums, data, blocks[is_ternary & ~is_dense])
    blocks = blocks[is_ternary & is_dense]
    range_indices = blocks["start"] // BLOCK_SIZE

    def add_range(range_index: int) -> None:
        range_sums = sums[range_index * BLOCK_SIZE :][:BLOCK_SIZE]
        for group in _split_groups(blocks[range_indices == range_index]):
            _add_group(range_sums, data, group, _buffers.low_words, _buffers.sign_words)

    # The ranges are disjoint, and the kernels release the GIL.
    list(_threads.map(add_range, np.unique(range_indices)))


def compute_change_bound(payloads: Buffer) -> float:
    """Return an upper bound of what `add_updates` adds to or subtracts from any one sum."""
    blocks = _parse_blocks(_view_bytes(payloads))
    return np.inf if blocks["excess_count"].any() else float(blocks["magnitude"].sum(dtype=float))


def _view_bytes(payloads: Buffer) -> NDArray[np.uint8]:
    # Numba would compile the kernels once more for a writable array.
    return np.frombuffer(memoryview(payloads).toreadonly(), np.uint8)


def _split_groups(blocks: Blocks) -> list[Blocks]:
    """Split `blocks` into groups whose transposed planes fit the buffers."""
    padded_counts = (blocks["value_count"] + 7) // 8 * 8
    group_indices = np.cumsum(padded_counts) // _GROUP_VALUE_COUNT
    return np.split(blocks, np.flatnonzero(np.diff(group_indices)) + 1)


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
def _add_sparse_blocks(sums: Sums, data: NDArray[np.uint8], blocks: Blocks) -> None:
    """Add `blocks` with any Rice parameter directly to `sums`."""
    for block in blocks:
        count, parameter, rank = block["value_count"], block["parameter"], 0
        indices = np.empty(count, np.int64)
        for offset in range(block["unary_offset"], block["signs_offset"]):
            byte = uint64(data[offset])
            while byte and rank < count:
                position = 8 * (offset - block["unary_offset"]) + np.int64(
                    _count_trailing_zeros(byte)
                )
                indices[rank] = (position - rank) << parameter  # The sum of the quotients so far.
                byte &= byte - uint64(1)
                rank += 1
        if rank < count:
            raise CodecError("a block has fewer indices than its value count")
        low_sum, plane_length = block["start"], (count + 7) // 8
        for rank in range(count):
            for plane in range(parameter):
                offset = block["planes_offset"] + plane * plane_length + (rank >> 3)
                low_sum += (np.int64(data[uint64(offset)]) >> (rank & 7) & 1) << plane
            indices[rank] += low_sum + rank
        # In a loop of their own, the cache misses overlap.
        for rank in range(count):
            if not 0 <= indices[rank] < len(sums):
                raise CodecError("a block has an index outside the vector")
            is_negative = np.int64(data[block["signs_offset"] + (rank >> 3)]) >> (rank & 7) & 1
            sums[indices[rank]] += block["magnitude"] * (1 - 2 * is_negative)


@numba.njit(nogil=True)
def _transpose_planes(planes: NDArray[np.uint8], plane_count: int, words: NDArray[uint64]) -> None:
    """Turn up to 8 bit planes into one byte per value, in loops that LLVM vectorizes."""
    words[:] = 0
    for plane_index in range(plane_count):
        plane = planes[plane_index * len(words) :]
        for index in range(len(words)):
            words[index] |= uint64(plane[index]) << uint64(8 * plane_index)
    for index in range(len(words)):
        word = _swap_bits(words[index], uint64(7), uint64(0x00AA00AA00AA00AA))
        word = _swap_bits(word, uint64(14), uint64(0x0000CCCC0000CCCC))
        words[index] = _swap_bits(word, uint64(28), uint64(0x00000000F0F0F0F0))


@numba.njit(nogil=True)
def _swap_bits(word: uint64, distance: uint64, mask: uint64) -> uint64:
    """Exchange the bits of `mask` with those `distance` positions higher."""
    difference = (word ^ word >> distance) & mask
    return word ^ difference ^ difference << distance


@numba.njit(nogil=True)
def _load_word(data: NDArray[np.uint8], offset: int) -> uint64:
    """Return up to 8 bytes from `offset` on, in little-endian order. A block has at least 8."""
    start, word = min(offset, len(data) - 8), uint64(0)
    for index in range(8):
        word |= uint64(data[uint64(start + index)]) << uint64(8 * index)
    return word >> uint64(8 * (offset - start))


@numba.njit(nogil=True)
def _add_group(
    sums: Sums,
    data: NDArray[np.uint8],
    blocks: Blocks,
    low_words: NDArray[uint64],
    sign_words: NDArray[uint64],
) -> None:
    """Add `blocks` to `sums`, which is their range of BLOCK_SIZE indices."""
    cursors = np.empty(len(blocks), _CURSOR_DTYPE)
    first_word = 0
    for index in range(len(blocks)):
        block, cursor = blocks[index], cursors[index]
        words = slice(first_word, first_word + (block["value_count"] + 7) // 8)
        _transpose_planes(data[block["planes_offset"] :], block["parameter"], low_words[words])
        _transpose_planes(data[block["signs_offset"] :], 1, sign_words[words])
        cursor["rank"], cursor["stop_rank"] = 8 * first_word, 8 * first_word + block["value_count"]
        cursor["word_offset"] = block["unary_offset"]
        cursor["word"] = _load_word(data, block["unary_offset"])
        cursor["base"] = block["start"] % BLOCK_SIZE
        first_word = words.stop
    low_bits, signs = low_words.view(np.uint8), sign_words.view(np.uint8)
    tile = np.empty(_TILE_SIZE, np.int64)
    for tile_start in range(0, len(sums), _TILE_SIZE):
        tile[:] = 0
        for index in range(len(blocks)):
            _add_block_to_tile(tile, data, low_bits, signs, blocks[index], cursors[index])
        target = sums[tile_start : tile_start + _TILE_SIZE]
        for index in range(len(target)):
            target[index] += tile[index]
        if tile[len(target) :].any():
            raise CodecError("a block has an index outside the vector")
    for index in range(len(blocks)):
        if cursors[index]["rank"] != cursors[index]["stop_rank"]:
            raise CodecError("a block has fewer indices in its range than its value count")


@numba.njit(nogil=True)
def _add_block_to_tile(
    tile: NDArray[np.int64],
    data: NDArray[np.uint8],
    low_bits: NDArray[np.uint8],
    signs: NDArray[np.uint8],
    block: np.void,
    cursor: np.void,
) -> None:
    """Add the block's values up to the end of the tile, and move `cursor` to the next tile."""
    rank, word, base = cursor["rank"], cursor["word"], cursor["base"]
    stop_rank, parameter, magnitude = cursor["stop_rank"], block["parameter"], block["magnitude"]
    while rank < stop_rank:
        if word == 0:
            cursor["word_offset"] += 8
            if cursor["word_offset"] >= block["signs_offset"]:
                break
            word = _load_word(data, cursor["word_offset"])
            base += 64 << parameter
            continue
        low_part = base + np.int64(low_bits[rank])
        index = uint64(low_part + (np.int64(_count_trailing_zeros(word)) << parameter))
        if index >= _TILE_SIZE:
            break
        tile[index] += magnitude - 2 * magnitude * np.int64(signs[rank])
        # The value's terminating bit precedes the next one's, but is no part of a quotient.
        base = low_part + 1 - (1 << parameter)
        word &= word - uint64(1)
        rank += uint64(1)
    cursor["rank"], cursor["word"], cursor["base"] = rank, word, base - _TILE_SIZE

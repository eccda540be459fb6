"""Frames with parity, from which any BLOCK_BYTES damaged bytes in a row are reconstructed.

A frame is its data blocks and then two parity blocks. A block is the CRC-32 of its remainder, the
frame's data size, the block's index (little-endian u32 each) and a body, padded with zeros. The XOR
of the bodies with an even index is zero, and so is that of the bodies with an odd index.
"""

import struct
import zlib
from collections.abc import Iterator
from typing import BinaryIO, NamedTuple

import numpy as np

BLOCK_BYTES = 4_096

_CHECKSUM = struct.Struct("<I")
_LOCATION = struct.Struct("<II")
_HEADER = struct.Struct("<III")
_BODY_BYTES = BLOCK_BYTES - _HEADER.size
_PARITY_COUNT = 2


class Frame(NamedTuple):
    offset: int
    data: bytes | None
    """None if the parity cannot reconstruct it."""
    is_intact: bool


def encode_blocks(data: bytes) -> Iterator[bytes]:
    """Yield the blocks of the frame that holds `data`."""
    parities = np.zeros((_PARITY_COUNT, _BODY_BYTES), np.uint8)
    data_block_count = _count_data_blocks(len(data))
    for index in range(data_block_count + _PARITY_COUNT):
        parity = parities[index % _PARITY_COUNT]
        if index < data_block_count:
            body = data[index * _BODY_BYTES : (index + 1) * _BODY_BYTES].ljust(_BODY_BYTES, b"\0")
            parity ^= np.frombuffer(body, np.uint8)
        else:
            body = parity.tobytes()
        content = _LOCATION.pack(len(data), index) + body
        yield _CHECKSUM.pack(zlib.crc32(content)) + content


def read_frames(file: BinaryIO, offset: int) -> Iterator[Frame]:
    """Yield the frames from `offset` on, and one without data for each damaged block between."""
    while True:
        file.seek(offset)
        if not (block := file.read(BLOCK_BYTES)):
            return
        if (location := _read_location(block)) is None:
            yield Frame(offset, None, is_intact=False)
            offset += BLOCK_BYTES
            continue
        size, index = location
        start = offset - index * BLOCK_BYTES
        yield _read_frame(file, max(start, 0), size)
        offset = start + (_count_data_blocks(size) + _PARITY_COUNT) * BLOCK_BYTES


def _read_frame(file: BinaryIO, offset: int, size: int) -> Frame:
    block_count = _count_data_blocks(size) + _PARITY_COUNT
    file.seek(offset)
    data = memoryview(file.read(block_count * BLOCK_BYTES))
    blocks = [data[index * BLOCK_BYTES :][:BLOCK_BYTES] for index in range(block_count)]
    bodies = [block[_HEADER.size :] for block in blocks]
    damaged_indices = [
        index for index, block in enumerate(blocks) if _read_location(block) != (size, index)
    ]
    groups = [index % _PARITY_COUNT for index in damaged_indices]
    for index, group in zip(damaged_indices, groups, strict=True):
        if groups.count(group) > 1:
            return Frame(offset, None, is_intact=False)
        bodies[index], parity = memoryview(bytes(_BODY_BYTES)), np.zeros(_BODY_BYTES, np.uint8)
        for body in bodies[group::_PARITY_COUNT]:
            parity ^= np.frombuffer(body, np.uint8)
        bodies[index] = parity.data
    full_count, remainder = divmod(size, _BODY_BYTES)
    content = b"".join([*bodies[:full_count], bodies[full_count][:remainder]])
    return Frame(offset, content, is_intact=not damaged_indices)


def _read_location(block: bytes | memoryview) -> tuple[int, int] | None:
    """Return the frame's data size and the block's index, or None if the block is damaged."""
    if len(block) != BLOCK_BYTES:
        return None
    checksum, size, index = _HEADER.unpack_from(block)
    return (size, index) if checksum == zlib.crc32(block[_CHECKSUM.size :]) else None


def _count_data_blocks(size: int) -> int:
    return -(-size // _BODY_BYTES)

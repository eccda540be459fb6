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
_HEADER_BYTES = _CHECKSUM.size + _LOCATION.size
_BODY_BYTES = BLOCK_BYTES - _HEADER_BYTES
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
        if not _is_valid(block):
            yield Frame(offset, None, is_intact=False)
            offset += BLOCK_BYTES
            continue
        size, index = _LOCATION.unpack_from(block, _CHECKSUM.size)
        start = offset - index * BLOCK_BYTES
        yield _read_frame(file, max(start, 0), size)
        offset = start + (_count_data_blocks(size) + _PARITY_COUNT) * BLOCK_BYTES


def _read_frame(file: BinaryIO, offset: int, size: int) -> Frame:
    bodies = np.zeros((_count_data_blocks(size) + _PARITY_COUNT, _BODY_BYTES), np.uint8)
    damaged_indices = []
    file.seek(offset)
    for index, body in enumerate(bodies):
        block = file.read(BLOCK_BYTES)
        if _is_valid(block) and _LOCATION.unpack_from(block, _CHECKSUM.size) == (size, index):
            body[:] = np.frombuffer(block, np.uint8, offset=_HEADER_BYTES)
        else:
            damaged_indices.append(index)
    groups = [index % _PARITY_COUNT for index in damaged_indices]
    for index, group in zip(damaged_indices, groups, strict=True):
        if groups.count(group) > 1:
            return Frame(offset, None, is_intact=False)
        bodies[index] = np.bitwise_xor.reduce(bodies[group::_PARITY_COUNT])
    return Frame(offset, bodies.reshape(-1)[:size].tobytes(), is_intact=not damaged_indices)


def _is_valid(block: bytes) -> bool:
    checksum = _CHECKSUM.pack(zlib.crc32(block[_CHECKSUM.size :]))
    return len(block) == BLOCK_BYTES and block.startswith(checksum)


def _count_data_blocks(size: int) -> int:
    return -(-size // _BODY_BYTES)

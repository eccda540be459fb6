"""The encoding of a residual on flash, with one frame for each chunk of `n` values.

A frame of n, 2n or 4n bytes is an array of little-endian integers. A frame of between n and 2n
bytes is each value's low byte, as an int8, and then a zlib stream of such an array, which holds
`(value - low_byte) / 256`. The low bytes are close to noise, and the rest is mostly zero.
A frame of fewer than n bytes is a payload of `compression.codec`.
"""

import zlib
from collections.abc import Iterator

import numpy as np
from numpy.typing import NDArray

from sparsefed.compression.blocks import parse_blocks
from sparsefed.compression.codec import add_payload, encode_dense

ChunkMask = NDArray[np.bool_]
"""One element for each of `list_chunks`."""

CHUNK_SIZE = 1 << 16
_ITEM_SIZES = (1, 2, 4)
# A smaller residual wears no flash, and a simulator would pay the time for each of its devices.
_MINIMUM_COMPRESSED_SIZE = 1 << 18


def list_chunks(size: int) -> list[slice]:
    return [slice(start, min(start + CHUNK_SIZE, size)) for start in range(0, size, CHUNK_SIZE)]


def find_peak(values: NDArray[np.int32]) -> int:
    """Return the largest magnitude, without a temporary array."""
    return max(int(values.max()), -int(values.min()))


def subtract_masked_payload(
    target: NDArray[np.int32], payload: bytes, size: int, mask: ChunkMask
) -> None:
    """Subtract an update of `size` values from the masked chunks of `target`."""
    data, blocks = np.frombuffer(payload, np.uint8), list(parse_blocks(payload))
    # The blocks of an update are in order, so each ends before the next one starts.
    stops = [*(block.start for block in blocks[1:]), size]
    for block, stop in zip(blocks, stops, strict=False):
        if mask[block.start // CHUNK_SIZE : stop // CHUNK_SIZE + 1].any():
            indices, values = block.decode(data, size)
            count = indices.searchsorted(len(target))
            values[:count] *= mask[indices[:count] // CHUNK_SIZE]
            target[indices[:count]] -= values[:count].astype(np.int32)


def encode_frames(residual: NDArray[np.int32]) -> Iterator[bytes]:
    encode = _encode_compressed if len(residual) >= _MINIMUM_COMPRESSED_SIZE else _encode_array
    return (encode(residual[chunk]) for chunk in list_chunks(len(residual)))


def add_frames(target: NDArray[np.int32], frames: Iterator[bytes], size: int) -> None:
    """Add a residual of `size` values to `target`, or as many of them as it holds."""
    for chunk in list_chunks(size):
        values, frame = target[chunk], next(frames)
        if len(values) and frame:
            values += _decode_frame(frame, chunk.stop - chunk.start)[: len(values)]


def _decode_frame(frame: bytes, count: int) -> NDArray[np.signedinteger]:
    if len(frame) < count:
        values = np.zeros(count, np.int32)
        add_payload(values, frame)
        return values
    if count < len(frame) < 2 * count:
        high_parts = _decode_array(zlib.decompress(frame[count:]), count).astype(np.int32)
        return 256 * high_parts + np.frombuffer(frame, np.int8, count)
    return _decode_array(frame, count)


def _encode_compressed(values: NDArray[np.int32]) -> bytes:
    count = len(values)
    if 2 * np.count_nonzero(values) < count and len(frame := encode_dense(values)) < count:
        return frame
    frame = _encode_array(values)
    return frame if len(frame) == count else _encode_deflated(values) or frame


def _encode_deflated(values: NDArray[np.int32]) -> bytes | None:
    low_bytes = values.astype(np.int8)
    compressor = zlib.compressobj(strategy=zlib.Z_RLE)
    stream = compressor.compress(_encode_array((values - low_bytes) >> 8)) + compressor.flush()
    return low_bytes.tobytes() + stream if len(stream) < len(values) else None


def _encode_array(values: NDArray[np.int32]) -> bytes:
    bit_count = find_peak(values).bit_length() + 1
    item_size = next(size for size in _ITEM_SIZES if bit_count <= 8 * size)
    return values.astype(f"<i{item_size}").tobytes()


def _decode_array(data: bytes, count: int) -> NDArray[np.signedinteger]:
    return np.frombuffer(data, f"<i{len(data) // count}")

"""The lossless encoding of a local change, most of whose values are 0 or small.

Values are mapped to 0, -1, 1, -2, ... = 0, 1, 2, 3, ..., and split into byte planes from the least
significant on. The encoding is the number of planes (u8), and then one zlib stream of them.
With 0 planes, a payload of `codec` follows instead.
"""

import zlib

import numpy as np
from numpy.typing import NDArray

from sparsefed.compression.codec import add_payload_prefix, encode_dense

CHANGE_NORM_LIMIT = 0.13
"""Of the forecaster's change. Near the norm bound, unusual traffic would look like a fault."""

# The residual of a smaller model or slice is cheap enough to rewrite.
_MINIMUM_PARAMETER_COUNT = 180_000
_MINIMUM_SLICE_SIZE = 25_000
_MAXIMUM_LOGGED_NONZERO_COUNT = 15_000
_LOGGED_SPARSITY_FACTOR = 15
_MAXIMUM_PAYLOAD_DENSITY = 0.3  # Trying both encodings saves under 3%, for 2 to 4 times the time.


def is_logged(size: int, parameter_count: int) -> bool:
    """Return whether a residual of `size` values is stored as a log of changes and updates."""
    return parameter_count >= _MINIMUM_PARAMETER_COUNT and size >= _MINIMUM_SLICE_SIZE


def limit_nonzero_count(size: int, parameter_count: int) -> int:
    """Return the most values that an update can have and stay a small part of its log entry."""
    if not is_logged(size, parameter_count):
        return size
    return min(_MAXIMUM_LOGGED_NONZERO_COUNT, size // _LOGGED_SPARSITY_FACTOR)


def encode_change(values: NDArray[np.int32]) -> bytes:
    nonzero_count = np.count_nonzero(values)
    if nonzero_count < _MAXIMUM_PAYLOAD_DENSITY * len(values):
        return b"\0" + (encode_dense(values) if nonzero_count else b"")
    return _encode_planes(values)


def add_change(target: NDArray[np.int32], data: bytes, size: int) -> None:
    """Add the encoded change of `size` values to `target`, as far as `target` holds it."""
    if data[0]:
        target += _decode_planes(data)[: len(target)]
    else:
        add_payload_prefix(target, data[1:], size, 1)


def _encode_planes(values: NDArray[np.int32]) -> bytes:
    largest_code = max(2 * int(values.max()), -2 * int(values.min()) - 1)
    plane_count = max((largest_code.bit_length() + 7) // 8, 1)
    codes = values.astype(_get_code_dtype(plane_count))
    codes += codes
    codes ^= -(values < 0).astype(codes.dtype)
    # A search for repeated strings is slow, and finds none in noise.
    compressor = zlib.compressobj(strategy=zlib.Z_RLE)
    parts = [bytes([plane_count])]
    for index in range(plane_count):
        parts.append(compressor.compress((codes >> 8 * index).astype(np.uint8).data))
        parts.append(compressor.flush(zlib.Z_BLOCK))  # Each plane gets its own code.
    return b"".join([*parts, compressor.flush()])


def _decode_planes(data: bytes) -> NDArray[np.signedinteger]:
    planes = np.frombuffer(zlib.decompress(data[1:]), np.uint8).reshape(data[0], -1)
    codes = planes[-1].astype(_get_code_dtype(len(planes)))
    for plane in planes[-2::-1]:
        codes <<= 8
        codes |= plane
    sign_masks = -(codes & 1)
    codes >>= 1
    codes ^= sign_masks
    values: NDArray[np.signedinteger] = codes.view(f"i{codes.itemsize}")
    return values


def _get_code_dtype(plane_count: int) -> np.dtype[np.unsignedinteger]:
    """Most chunks have one plane. In the smallest tier, a wider temporary costs page faults."""
    return np.min_scalar_type((1 << 8 * plane_count) - 1)

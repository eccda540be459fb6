"""Golomb-Rice codes.

A sequence of `count` non-negative integers with Rice parameter `k` is stored as:

    varint    32 * (length of the unary part in bytes) + k
    planes    k bit planes of ceil(count / 8) bytes; plane p holds bit p of every integer
    unary     for each integer n: `n >> k` zero bits, then a one bit

Bits fill a byte from the least significant end, and padding bits are zero. With the low bits in
planes, the sum of a sequence follows from population counts, without decoding it.
"""

from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from sparsefed.compression.varint import ByteReader, CodecError, encode_varint

PARAMETER_LIMIT = 32

_BYTE_BIT_COUNTS = np.array([value.bit_count() for value in range(256)], np.uint8)
# NumPy 1.26 has only the slower lookup.
_count_bits = getattr(np, "bitwise_count", _BYTE_BIT_COUNTS.__getitem__)


def count_packed_bytes(bit_count: int) -> int:
    return (bit_count + 7) // 8


def pack_bits(bits: NDArray[Any]) -> bytes:
    return np.packbits(bits, bitorder="little").tobytes()


def unpack_bits(packed: NDArray[np.uint8], count: int | None = None) -> NDArray[np.uint8]:
    return np.unpackbits(packed, axis=-1, count=count, bitorder="little")


def encode_rice(values: NDArray[np.int64]) -> bytes:
    """Encode a non-empty sequence with the parameter that gives the fewest bytes."""
    parameter = _choose_parameter(values)
    low_bits = values.astype(_get_low_bits_dtype(parameter))
    planes = [pack_bits((low_bits & (1 << plane)) != 0) for plane in range(parameter)]
    code_lengths = values >> parameter
    code_lengths += 1
    code_stops = np.cumsum(code_lengths, out=code_lengths)
    bits = np.zeros(code_stops[-1] + 1, np.bool_)
    bits[code_stops] = True
    unary = pack_bits(bits[1:])
    return b"".join([encode_varint(len(unary) * PARAMETER_LIMIT + parameter), *planes, unary])


def _get_low_bits_dtype(parameter: int) -> np.dtype[np.unsignedinteger[Any]]:
    return np.min_scalar_type((1 << parameter) - 1)


def _choose_parameter(values: NDArray[np.int64]) -> int:
    """Descend from an upper bound of the best parameter: the size is convex in it."""
    plane_bits = 8 * count_packed_bytes(len(values))

    def count_bits(parameter: int) -> int:
        return parameter * plane_bits + int((values >> parameter).sum())

    parameter = (int(values.sum()) // len(values)).bit_length()
    bit_count = count_bits(parameter)
    while parameter > 0 and (lower_bit_count := count_bits(parameter - 1)) <= bit_count:
        parameter, bit_count = parameter - 1, lower_bit_count
    return parameter


class RiceSequence(NamedTuple):
    """Where a sequence lies in a payload. The methods take that payload as `data`."""

    value_count: int
    parameter: int
    planes_offset: int
    unary_offset: int
    stop_offset: int

    def compute_total(self, data: NDArray[np.uint8]) -> int:
        """Validate the sequence, and return the sum of its values."""
        count, parameter, planes_offset, unary_offset, stop_offset = self
        plane_length = count_packed_bytes(count)
        code = data[planes_offset:stop_offset]
        part_offsets = range(0, unary_offset - planes_offset + 1, plane_length)
        bit_counts = np.add.reduceat(_count_bits(code), part_offsets, dtype=np.uint32).tolist()
        last_byte = code.item(-1)
        if bit_counts[parameter] != count or last_byte == 0:
            raise CodecError(f"the Rice code at byte {planes_offset} does not hold {count} values")
        last_plane_bytes = data[planes_offset + plane_length - 1 : unary_offset : plane_length]
        if count % 8 and max(last_plane_bytes.tolist(), default=0) >> (count % 8):
            raise CodecError(f"the Rice code at byte {planes_offset} has nonzero padding")
        # The quotients sum to the number of zero bits before the last one bit.
        bit_counts[parameter] = (
            8 * (stop_offset - unary_offset - 1) + last_byte.bit_length() - count
        )
        return sum([part << shift for shift, part in enumerate(bit_counts)])

    def decode(self, data: NDArray[np.uint8]) -> NDArray[np.int64]:
        """Return the values of a validated sequence."""
        count, parameter, planes_offset, unary_offset, stop_offset = self
        terminators = np.flatnonzero(unpack_bits(data[unary_offset:stop_offset]).view(np.bool_))
        values = compute_gaps(terminators.astype(np.int64, copy=False), 0)
        values <<= parameter
        planes = data[planes_offset:unary_offset].reshape(parameter, count_packed_bytes(count))
        low_bits = np.zeros(count, _get_low_bits_dtype(parameter))
        for plane in unpack_bits(planes, count)[::-1]:
            low_bits += low_bits
            low_bits += plane
        values += low_bits
        return values


def compute_gaps(indices: NDArray[np.int64], start: int) -> NDArray[np.int64]:
    """Return how many indices are skipped before each of the ascending `indices`."""
    gaps = indices - 1
    gaps[1:] -= indices[:-1]
    gaps[0] = indices[0] - start
    return gaps


def compute_indices(gaps: NDArray[np.int64], start: int) -> NDArray[np.int64]:
    """Invert `compute_gaps` in place."""
    gaps += 1
    gaps[0] += start - 1
    return np.cumsum(gaps, out=gaps)


def read_rice(reader: ByteReader, count: int) -> RiceSequence:
    """Locate the next sequence, which has `count` values, and skip it."""
    unary_length, parameter = divmod(reader.read_varint(), PARAMETER_LIMIT)
    if not 0 < count <= 8 * unary_length:
        raise CodecError(f"the Rice code at byte {reader.offset} does not hold {count} values")
    planes_offset = reader.skip_bytes(parameter * count_packed_bytes(count) + unary_length)
    stop_offset = reader.offset
    return RiceSequence(count, parameter, planes_offset, stop_offset - unary_length, stop_offset)

"""Unsigned LEB128 integers below 2**63, and a reader for byte strings that consist of them."""

Buffer = bytes | bytearray | memoryview

_VARINT_BITS = 63
_LATER_SHIFTS = tuple(range(7, _VARINT_BITS, 7))


class CodecError(ValueError):
    """An encoding is malformed, or does not fit the vector that it is meant for."""


def append_varint(output: bytearray, value: int) -> None:
    if value >> _VARINT_BITS:
        raise CodecError(f"the integer {value} is not in [0, 2**{_VARINT_BITS})")
    while value >= 0x80:
        output.append(value & 0x7F | 0x80)
        value >>= 7
    output.append(value)


def encode_varint(value: int) -> bytes:
    append_varint(output := bytearray(), value)
    return bytes(output)


def read_varint(data: Buffer, offset: int) -> tuple[int, int]:
    """Return the integer at `offset`, and the offset after it."""
    try:
        if (byte := data[offset]) < 0x80:
            return byte, offset + 1
        value, index = byte & 0x7F, offset
        for shift in _LATER_SHIFTS:
            index += 1
            if (byte := data[index]) < 0x80:
                return value | byte << shift, index + 1
            value |= (byte & 0x7F) << shift
    except IndexError:
        raise CodecError(f"the varint at byte {offset} is truncated") from None
    raise CodecError(f"the varint at byte {offset} exceeds {_VARINT_BITS} bits")


class ByteReader:
    """Reads fields in order, and checks each against the length of `data`."""

    __slots__ = ("data", "offset")

    def __init__(self, data: Buffer) -> None:
        self.data = data
        self.offset = 0

    def read_varint(self) -> int:
        value, self.offset = read_varint(self.data, self.offset)
        return value

    def skip_bytes(self, length: int) -> int:
        """Return the offset of the next `length` bytes."""
        offset = self.offset
        self.offset += length
        if self.offset > len(self.data):
            raise CodecError(f"the {length}-byte field at byte {offset} is truncated")
        return offset

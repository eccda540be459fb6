"""A compact binary encoding of dataclasses, derived from their type annotations.

A record is its fields without defaults, in declaration order. If other fields differ from their
defaults, a bit mask of them follows (the first is bit 0), and then their values.

| Type            | Encoding                                                     |
|-----------------|--------------------------------------------------------------|
| int, bool, enum | unsigned LEB128, below 2**63                                 |
| float           | finite little-endian IEEE 754 binary64                       |
| bytes, str      | length, then the bytes or their UTF-8                        |
| a nested record | length, then the record                                      |
| tuple[T, ...]   | count, then the items                                        |
| T or None       | T if the default is None; otherwise 0, or 1 followed by a T  |

A record gains a field by declaring it last, with a default that never changes. The field costs no
bytes while it has its default, and an earlier release skips it.
"""

import dataclasses
import functools
import math
import struct
import types
import typing
from collections.abc import Callable
from typing import Any, NamedTuple, TypeVar

from sparsefed.compression.varint import ByteReader, append_varint

_FLOAT = struct.Struct("<d")

RecordT = TypeVar("RecordT")


class DecodeError(ValueError):
    """The bytes are not an encoding of the expected type."""


class _Codec(NamedTuple):
    append: Callable[[bytearray, Any], None]
    read: Callable[[ByteReader], Any]


class _Field(NamedTuple):
    name: str
    annotation: Any
    default: Any
    codec: _Codec


def encode_record(record: object) -> bytes:
    """Return the encoding of a dataclass instance."""
    required_fields, optional_fields = _list_fields(record.__class__)  # type: ignore[arg-type]
    output, optional_output, mask = bytearray(), bytearray(), 0
    for name, _, _, codec in required_fields:
        codec.append(output, getattr(record, name))
    for index, (name, _, default, codec) in enumerate(optional_fields):
        if (value := getattr(record, name)) != default:
            mask |= 1 << index
            codec.append(optional_output, value)
    if mask:
        append_varint(output, mask)
    return bytes(output + optional_output)


def decode_record(record_type: type[RecordT], data: bytes) -> RecordT:
    """Decode all of `data` as `record_type`, or raise DecodeError."""
    return _decode_with(_read_record, record_type, data)


def decode_version_1_record(record_type: type[RecordT], data: bytes) -> RecordT:
    """Decode a record of a state file in format 1, which had neither masks nor record lengths."""
    return _decode_with(_read_version_1_record, record_type, data)


def _decode_with(
    read: Callable[[Any, ByteReader], Any], record_type: type[RecordT], data: bytes
) -> RecordT:
    reader = ByteReader(data)
    try:
        record: RecordT = read(record_type, reader)
    except ValueError as error:
        raise DecodeError(f"invalid {record_type.__name__}: {error}") from error
    if reader.offset != len(data):
        raise DecodeError(f"{len(data) - reader.offset} bytes follow the {record_type.__name__}")
    return record


def _read_record(record_type: Any, reader: ByteReader) -> Any:
    required_fields, optional_fields = _list_fields(record_type)
    values = [field.codec.read(reader) for field in required_fields]
    mask = reader.read_varint() if reader.offset < len(reader.data) else 0
    for _, _, default, codec in optional_fields:
        values.append(codec.read(reader) if mask & 1 else default)
        mask >>= 1
    if mask:  # The rest is the fields of a later release.
        reader.offset = len(reader.data)
    return record_type(*values)


def _read_version_1_record(record_type: Any, reader: ByteReader) -> Any:
    required_fields, optional_fields = _list_fields(record_type)
    values = [_read_version_1_value(field.annotation, reader) for field in required_fields]
    for field in optional_fields:
        if reader.offset < len(reader.data):
            values.append(_read_version_1_value(field.annotation, reader))
    return record_type(*values)


def _read_version_1_value(annotation: Any, reader: ByteReader) -> Any:
    if typing.get_origin(annotation) is tuple:
        item_type = typing.get_args(annotation)[0]
        return tuple(_read_version_1_value(item_type, reader) for _ in range(reader.read_varint()))
    if _is_record_type(annotation):
        # No nested record of that format had a field with a default.
        fields, _ = _list_fields(annotation)
        return annotation(*[_read_version_1_value(field.annotation, reader) for field in fields])
    return _create_codec(annotation).read(reader)


def _is_record_type(annotation: Any) -> bool:
    return dataclasses.is_dataclass(annotation)


@functools.cache
def _list_fields(record_type: Any) -> tuple[list[_Field], list[_Field]]:
    """Return the fields without a default, and those with one."""
    annotations = typing.get_type_hints(record_type)
    required_fields: list[_Field] = []
    optional_fields: list[_Field] = []
    for field in dataclasses.fields(record_type):
        annotation = annotations[field.name]
        # The mask already says that the value is not None.
        value_type = typing.get_args(annotation)[0] if field.default is None else annotation
        fields = required_fields if field.default is dataclasses.MISSING else optional_fields
        fields.append(_Field(field.name, annotation, field.default, _create_codec(value_type)))
    return required_fields, optional_fields


@functools.cache
def _create_codec(annotation: Any) -> _Codec:
    if annotation is int:
        return _Codec(append_varint, ByteReader.read_varint)
    if annotation is float:
        return _Codec(_append_float, _read_float)
    if annotation is bytes:
        return _Codec(_append_bytes, _read_bytes)
    if annotation is str:
        return _create_delimited_codec(str.encode, bytes.decode)
    if typing.get_origin(annotation) is tuple:
        return _create_tuple_codec(_create_codec(typing.get_args(annotation)[0]))
    if isinstance(annotation, types.UnionType):
        return _create_optional_codec(_create_codec(typing.get_args(annotation)[0]))
    if _is_record_type(annotation):
        return _create_delimited_codec(encode_record, functools.partial(decode_record, annotation))
    # A bool or an enumeration.
    return _Codec(append_varint, lambda reader: annotation(reader.read_varint()))


def _create_tuple_codec(item: _Codec) -> _Codec:
    def append_items(output: bytearray, values: tuple[Any, ...]) -> None:
        append_varint(output, len(values))
        for value in values:
            item.append(output, value)

    return _Codec(
        append_items, lambda reader: tuple([item.read(reader) for _ in range(reader.read_varint())])
    )


def _create_optional_codec(item: _Codec) -> _Codec:
    def append_optional(output: bytearray, value: Any) -> None:
        output.append(value is not None)
        if value is not None:
            item.append(output, value)

    return _Codec(
        append_optional, lambda reader: item.read(reader) if reader.read_varint() else None
    )


def _create_delimited_codec(
    encode: Callable[[Any], bytes], decode: Callable[[bytes], Any]
) -> _Codec:
    return _Codec(
        lambda output, value: _append_bytes(output, encode(value)),
        lambda reader: decode(_read_bytes(reader)),
    )


def _append_float(output: bytearray, value: float) -> None:
    output += _FLOAT.pack(value)


def _read_float(reader: ByteReader) -> float:
    offset = reader.skip_bytes(_FLOAT.size)
    value: float = _FLOAT.unpack_from(reader.data, offset)[0]
    if not math.isfinite(value):
        raise ValueError(f"the float at byte {offset} is {value}")
    return value


def _append_bytes(output: bytearray, value: bytes) -> None:
    append_varint(output, len(value))
    output += value


def _read_bytes(reader: ByteReader) -> bytes:
    offset = reader.skip_bytes(reader.read_varint())
    return bytes(reader.data[offset : reader.offset])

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

The first use of a type compiles one flat function for it, from the class alone and never from data.
"""

import dataclasses
import functools
import math
import struct
import types
import typing
from collections.abc import Callable
from typing import Any, NamedTuple, TypeVar

from sparsefed.compression.varint import append_varint, read_varint

_FLOAT = struct.Struct("<d")
_READ_ERRORS = (ValueError, struct.error)

RecordT = TypeVar("RecordT")


class DecodeError(ValueError):
    """The bytes are not an encoding of the expected type."""


class _Field(NamedTuple):
    name: str
    annotation: Any
    default: Any

    @property
    def value_type(self) -> Any:
        # The mask already says that the value is not None.
        return typing.get_args(self.annotation)[0] if self.default is None else self.annotation


def encode_record(record: object) -> bytes:
    """Return the encoding of a dataclass instance."""
    return _create_encoder(record.__class__)(record)  # type: ignore[arg-type]


def decode_record(record_type: type[RecordT], data: bytes) -> RecordT:
    """Decode all of `data` as `record_type`, or raise DecodeError."""
    try:
        record: RecordT = _create_decoder(record_type)(data)  # type: ignore[arg-type]
    except _READ_ERRORS as error:
        raise _create_error(record_type, error) from error
    return record


def decode_version_1_record(record_type: type[RecordT], data: bytes) -> RecordT:
    """Decode a record of a state file in format 1, which had neither masks nor record lengths."""
    required_fields, optional_fields = _list_fields(record_type)
    values, offset = [], 0
    try:
        for index, field in enumerate([*required_fields, *optional_fields]):
            if index < len(required_fields) or offset < len(data):
                value, offset = _read_version_1_value(field.annotation, data, offset)
                values.append(value)
        _check_end(data, offset)
        return record_type(*values)
    except _READ_ERRORS as error:
        raise _create_error(record_type, error) from error


def _read_version_1_value(annotation: Any, data: bytes, offset: int) -> tuple[Any, int]:
    items = []
    if typing.get_origin(annotation) is tuple:
        count, offset = read_varint(data, offset)
        for _ in range(count):
            item, offset = _read_version_1_value(typing.get_args(annotation)[0], data, offset)
            items.append(item)
        return tuple(items), offset
    if _is_record_type(annotation):
        # No nested record of that format had a field with a default.
        for field in _list_fields(annotation)[0]:
            item, offset = _read_version_1_value(field.annotation, data, offset)
            items.append(item)
        return annotation(*items), offset
    return _create_value_reader(annotation)(data, offset)


def _create_error(record_type: type, error: Exception) -> DecodeError:
    cause = error if isinstance(error, ValueError) else "a float is truncated"
    return DecodeError(f"invalid {record_type.__name__}: {cause}")


def _is_record_type(annotation: Any) -> bool:
    return dataclasses.is_dataclass(annotation)


def _list_fields(record_type: Any) -> tuple[list[_Field], list[_Field]]:
    """Return the fields without a default, and those with one."""
    annotations = typing.get_type_hints(record_type)
    required_fields: list[_Field] = []
    optional_fields: list[_Field] = []
    for field in dataclasses.fields(record_type):
        fields = required_fields if field.default is dataclasses.MISSING else optional_fields
        fields.append(_Field(field.name, annotations[field.name], field.default))
    return required_fields, optional_fields


def _append_bytes(output: bytearray, value: bytes) -> None:
    append_varint(output, len(value))
    output += value


def _read_bytes(data: bytes, offset: int) -> tuple[bytes, int]:
    length, start = read_varint(data, offset)
    if start + length > len(data):
        raise ValueError(f"the {length}-byte field at byte {start} is truncated")
    return bytes(data[start : start + length]), start + length


def _read_float(data: bytes, offset: int) -> tuple[float, int]:
    (value,) = _FLOAT.unpack_from(data, offset)
    if not math.isfinite(value):
        raise ValueError(f"the float at byte {offset} is {value}")
    return value, offset + _FLOAT.size


def _check_end(data: bytes, offset: int) -> None:
    if offset < len(data):
        raise ValueError(f"{len(data) - offset} bytes follow the record")


# The globals of all generated functions.
_namespace: dict[str, Any] = {
    "append_bytes": _append_bytes,
    "append_varint": append_varint,
    "check_end": _check_end,
    "pack_float": _FLOAT.pack,
    "read_bytes": _read_bytes,
    "read_float": _read_float,
    "read_varint": read_varint,
}


def _add_global(value: object) -> str:
    """Return the name by which generated code refers to `value`, which stays alive."""
    _namespace[name := f"global_{id(value)}"] = value
    return name


def _indent(lines: list[str]) -> list[str]:
    return [f" {line}" for line in lines]


def _compile_function(parameters: str, lines: list[str]) -> Callable[..., Any]:
    definitions: dict[str, Callable[..., Any]] = {}
    exec("\n".join([f"def codec({parameters}):", *_indent(lines)]), _namespace, definitions)
    return definitions["codec"]


@functools.cache
def _create_encoder(record_type: Any) -> Callable[[Any], bytes]:
    required_fields, optional_fields = _list_fields(record_type)
    lines = ["output = bytearray()"]
    for field in required_fields:
        lines += _generate_append(field.annotation, f"record.{field.name}")
    if not optional_fields:
        return _compile_function("record", [*lines, "return bytes(output)"])
    lines.append("start, output, mask = output, bytearray(), 0")
    for index, field in enumerate(optional_fields):
        value = f"record.{field.name}"
        test = "is not None" if field.default is None else f"!= {_add_global(field.default)}"
        body = [f"mask |= {1 << index}", *_generate_append(field.value_type, value)]
        lines += [f"if {value} {test}:", *_indent(body)]
    lines += ["if mask: append_varint(start, mask)", "return bytes(start + output)"]
    return _compile_function("record", lines)


@functools.cache
def _create_decoder(record_type: Any) -> Callable[[bytes], Any]:
    required_fields, optional_fields = _list_fields(record_type)
    names = [f"field_{index}" for index in range(len(required_fields) + len(optional_fields))]
    lines = ["offset = mask = 0"]
    for name, field in zip(names, required_fields, strict=False):
        lines += _generate_read(field.annotation, name)
    lines += ["if offset < len(data):", *_indent(_generate_read(int, "mask"))]
    for index, field in enumerate(optional_fields):
        name = names[len(required_fields) + index]
        lines += [f"if mask & {1 << index}:", *_indent(_generate_read(field.value_type, name))]
        lines.append(f"else: {name} = {_add_global(field.default)}")
    # After an unknown bit, the rest is the fields of a later release.
    lines.append(f"if mask < {1 << len(optional_fields)}: check_end(data, offset)")
    lines.append(f"return {_add_global(record_type)}({', '.join(names)})")
    return _compile_function("data", lines)


@functools.cache
def _create_value_reader(annotation: Any) -> Callable[[bytes, int], tuple[Any, int]]:
    lines = [*_generate_read(annotation, "value"), "return value, offset"]
    return _compile_function("data, offset", lines)


def _generate_append(annotation: Any, value: str, depth: int = 0) -> list[str]:
    """Return the lines that append the expression `value` to `output`."""
    if annotation is float:
        return [f"output += pack_float({value})"]
    if annotation is bytes:
        return [f"append_bytes(output, {value})"]
    if annotation is str:
        return [f"append_bytes(output, {value}.encode())"]
    if _is_record_type(annotation):
        return [f"append_bytes(output, {_add_global(encode_record)}({value}))"]
    if typing.get_origin(annotation) is tuple:
        body = _generate_append(typing.get_args(annotation)[0], item := f"item_{depth}", depth + 1)
        return [f"append_varint(output, len({value}))", f"for {item} in {value}:", *_indent(body)]
    if isinstance(annotation, types.UnionType):
        body = _generate_append(typing.get_args(annotation)[0], value, depth)
        return [f"output.append({value} is not None)", f"if {value} is not None:", *_indent(body)]
    # An integer, a bool or an enumeration.
    return [f"append_varint(output, {value})"]


def _generate_read(annotation: Any, name: str) -> list[str]:
    """Return the lines that set the variable `name` from `data`, and advance `offset`."""
    if annotation is float:
        return [f"{name}, offset = read_float(data, offset)"]
    read_bytes = f"{name}, offset = read_bytes(data, offset)"
    if annotation is bytes:
        return [read_bytes]
    if annotation is str:
        return [read_bytes, f"{name} = {name}.decode()"]
    if _is_record_type(annotation):
        return [read_bytes, f"{name} = {_add_global(_create_decoder(annotation))}({name})"]
    read_integer = f"{name}, offset = read_varint(data, offset)"
    if typing.get_origin(annotation) is tuple:
        item, items = f"{name}_item", f"{name}_items"
        body = [*_generate_read(typing.get_args(annotation)[0], item), f"{items}.append({item})"]
        loop = [f"for _ in range({name}):", *_indent(body)]
        return [read_integer, f"{items} = []", *loop, f"{name} = tuple({items})"]
    if isinstance(annotation, types.UnionType):
        body = _generate_read(typing.get_args(annotation)[0], name)
        return [read_integer, f"if {name}:", *_indent(body), f"else: {name} = None"]
    if annotation is int:
        return [read_integer]
    return [read_integer, f"{name} = {_add_global(annotation)}({name})"]

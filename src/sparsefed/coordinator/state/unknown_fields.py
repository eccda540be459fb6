"""Decodes MessagePack so that the fields of a later release survive a read, a change and a write.

A struct with unknown fields becomes an instance of a subclass that declares them. `replace` keeps
an instance's class, so code that changes a record needs to know nothing about them.
"""

import functools
import types
import typing
from typing import Any, TypeVar

import msgspec

StructT = TypeVar("StructT", bound=msgspec.Struct)


def decode_struct(struct_type: type[StructT], data: bytes) -> StructT:
    """Decode `data`, keeping the unknown fields of `struct_type` and of the structs in it."""
    try:
        struct = msgspec.msgpack.decode(data, type=struct_type)
        if len(msgspec.msgpack.encode(struct)) >= len(data):
            return struct
    except msgspec.ValidationError:
        pass  # Settings forbid unknown fields. Any other cause is raised again below.
    return typing.cast("StructT", _convert_value(msgspec.msgpack.decode(data), struct_type))


def _convert_value(value: Any, annotation: Any) -> Any:
    origin, arguments = typing.get_origin(annotation), typing.get_args(annotation)
    if origin is types.UnionType and value is not None and arguments[1:] == (types.NoneType,):
        return _convert_value(value, arguments[0])
    if isinstance(value, list) and (origin is list or arguments[1:] == (...,)):
        items = [_convert_value(item, arguments[0]) for item in value]
        return items if origin is list else tuple(items)
    if isinstance(value, dict) and origin is dict:
        return {key: _convert_value(item, arguments[1]) for key, item in value.items()}
    if isinstance(value, list | dict) and hasattr(annotation, "__struct_fields__"):
        return _convert_struct(value, annotation)
    return msgspec.convert(value, annotation)


def _convert_struct(value: list[Any] | dict[str, Any], struct_type: Any) -> Any:
    annotations = _get_field_annotations(struct_type)
    if isinstance(value, list):
        names = [*annotations, *(f"unknown_{i}" for i in range(len(annotations), len(value)))]
        value = dict(zip(names, value, strict=False))
    if unknown_names := tuple(name for name in value if name not in annotations):
        struct_type = _create_subclass(struct_type, unknown_names)
    fields = {name: _convert_value(value[name], annotations.get(name, Any)) for name in value}
    try:
        return struct_type(**fields)
    except TypeError as error:
        raise msgspec.ValidationError(f"{struct_type.__name__}: {error}") from error


@functools.cache
def _get_field_annotations(struct_type: Any) -> dict[str, Any]:
    return {field.name: field.type for field in msgspec.structs.fields(struct_type)}


@functools.cache
def _create_subclass(struct_type: Any, field_names: tuple[str, ...]) -> Any:
    fields = [(name, Any, None) for name in field_names]
    return msgspec.defstruct(struct_type.__name__, fields, bases=(struct_type,), kw_only=True)

"""The small JSON files of a data directory. A checksum tells corruption from another content."""

from pathlib import Path
from typing import Any, TypeVar

import msgspec
import xxhash

from sparsefed.documents import parse_json, read_text
from sparsefed.errors import InputError
from sparsefed.files import write_atomically

CHECKSUM_FIELD = "checksum"

StructT = TypeVar("StructT", bound=msgspec.Struct)


class CorruptFileError(Exception):
    """The file exists, but its content is unreadable or differs from what was written."""


def write_checksummed_json(path: Path, value: msgspec.Struct) -> None:
    fields = msgspec.to_builtins(value)
    fields[CHECKSUM_FIELD] = _compute_checksum(fields)
    write_atomically(path, [msgspec.json.encode(fields)])


def read_checksummed_json(path: Path, value_type: type[StructT]) -> StructT | None:
    """Return None if `path` does not exist. A file without a checksum is only validated."""
    try:
        fields = msgspec.convert(parse_json(read_text(path)), dict[str, Any])
        checksum = fields.pop(CHECKSUM_FIELD, None)
        expected_checksum = _compute_checksum(fields)
    except FileNotFoundError:
        return None
    except (OSError, msgspec.ValidationError, ValueError) as error:
        raise CorruptFileError(f"{path}: {error}") from error
    if checksum not in (None, expected_checksum):
        raise CorruptFileError(f"{path}: checksum mismatch")
    # A damaged name of the checksum's field would otherwise leave the file unprotected.
    if checksum is None and not fields.keys() <= set(value_type.__struct_encode_fields__):
        raise CorruptFileError(f"{path}: unknown fields and no checksum")
    try:
        return msgspec.convert(fields, value_type)
    except msgspec.ValidationError as error:
        if checksum is None:
            raise CorruptFileError(f"{path}: {error}") from error
        raise InputError(f"{path} was written by an incompatible release: {error}") from error


def _compute_checksum(fields: dict[str, Any]) -> str:
    return xxhash.xxh3_64_hexdigest(msgspec.json.encode(fields))

"""Reading the TOML and JSON files that users edit, within limits of size, nesting and magnitude."""

import json
import re
from collections.abc import Callable
from pathlib import Path
from typing import Any

from sparsefed.errors import InputError

MAXIMUM_JSON_BYTES = 32 * 2**20
MAXIMUM_TOML_BYTES = 2**20
MAXIMUM_DEPTH = 32
MAXIMUM_KEY_PART_COUNT = 16
MAXIMUM_INTEGER_BITS = 256

# tomllib needs quadratic time and memory for a dotted key.
_LONG_DOTTED_KEY = re.compile(
    r"""(?:\.[ \t]*+(?:[\w-]++|"(?:[^"\\\n]|\\.)*+"|'[^'\n]*+')[ \t]*+)"""
    f"{{{MAXIMUM_KEY_PART_COUNT}}}"
)
_CHUNK_LENGTH = 1 << 16
_DEPTH_MESSAGE = f"values are nested more than {MAXIMUM_DEPTH} levels deep"


def read_text(path: Path, maximum_bytes: int = MAXIMUM_JSON_BYTES) -> str:
    """Return the content of a UTF-8 file, without its byte-order mark."""
    try:
        with path.open(encoding="utf-8-sig") as file:
            # One read of `maximum_bytes` would allocate that many, however short the file is.
            text = ""
            while len(text) <= maximum_bytes and (chunk := file.read(_CHUNK_LENGTH)):
                text += chunk
    except UnicodeDecodeError as error:
        raise InputError(f"{path} is not UTF-8 text; save it as UTF-8") from error
    if len(text) > maximum_bytes:
        raise InputError(f"{path} exceeds the limit of {maximum_bytes:,} bytes")
    return text


def read_toml(path: Path) -> dict[str, Any]:
    """Return the file's top-level table. An InputError names `path`."""
    text = read_text(path, MAXIMUM_TOML_BYTES)
    try:
        return parse_toml(text)
    except InputError as error:
        raise InputError(f"{path}: {error}") from error


def parse_toml(text: str) -> dict[str, Any]:
    """Return the top-level table in `text`. Raises InputError."""
    import tomllib  # The agent reads no TOML, and the module adds to its resident set.

    if match := _LONG_DOTTED_KEY.search(text):
        line_number = text.count("\n", 0, match.start()) + 1
        raise InputError(
            f"line {line_number} has a name of more than {MAXIMUM_KEY_PART_COUNT} parts"
        )
    return dict(_parse_document(tomllib.loads, text))


def parse_json(text: str | bytes) -> Any:
    """Return the value in `text`. Raises InputError."""
    return _parse_document(json.loads, text)


def _parse_document(parse: Callable[[Any], Any], text: str | bytes) -> Any:
    try:
        document = parse(text)
        _check_value(document, depth=0)
    except RecursionError as error:
        raise InputError(_DEPTH_MESSAGE) from error
    except ValueError as error:
        # The message for a very long integer ends with advice for Python programmers.
        raise InputError(str(error).partition("; use sys.")[0]) from error
    return document


def _check_value(value: object, depth: int) -> None:
    if depth > MAXIMUM_DEPTH:
        raise ValueError(_DEPTH_MESSAGE)
    if isinstance(value, int) and value.bit_length() > MAXIMUM_INTEGER_BITS:
        raise ValueError(f"an integer has more than {MAXIMUM_INTEGER_BITS} bits")
    if isinstance(value, dict | list):
        for item in value.values() if isinstance(value, dict) else value:
            _check_value(item, depth + 1)

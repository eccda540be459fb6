"""Reads inventory CSV files."""

import functools
import gc
import re
import sys
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path

from sparsefed.errors import InputError
from sparsefed.operations.enrollment import InventoryRow, check_inventory_row, deduplicate_inventory
from sparsefed.protocol.credentials import check_factory_key, compute_factory_key_digest
from sparsefed.protocol.tiers import TIERS
from sparsefed.telemetry.tables import (
    INDEX_COLUMN,
    Header,
    RequiredColumns,
    describe_binary_line,
    find_column,
    normalize_name,
    parse_header,
    read_blocks,
    split_lines,
)

_AMBIGUOUS_ID_ALIASES = ("id", "name", "ap_name", "access_point", "ap", "host")
_ID_COLUMN: RequiredColumns = {
    "device_id": ("device", "device_name", "hostname", *_AMBIGUOUS_ID_ALIASES)
}
_ALL_COLUMNS: RequiredColumns = {
    **_ID_COLUMN,
    "site": ("site_id", "site_name", "location"),
    "tier": ("tier_mb", "memory_tier", "memory_mb", "memory", "ram_mb", "ram"),
}
_FACTORY_COLUMNS: RequiredColumns = {**_ALL_COLUMNS, "factory_key": ()}
_DEVICE_NAME = re.compile(r"(?!site|location).*name|host|label|ap|access_point")
_HARDWARE_ID = re.compile(r"(?:\w+_)?(?:mac(?:_?addr(?:ess)?)?|serial(?:_?n(?:o|umber))?|s_?n)")
_MAXIMUM_HEADER_LINE_NUMBER = 100
# Spreadsheets write 256 as "256", "256.0", "256,00" or "256 MB".
_TIER_PATTERN = re.compile(r"(\d{3})(?:[.,]0{0,2})?\s*(?:m|mb|mib)?", re.IGNORECASE)
_COMMENT_MARKERS = ("#", "//", ";", "--", "% ")
_DAMAGED_VALUE = re.compile(
    r"\d[Ee]\+\d+|\d[.,]\d+[Ee]\+?\d+|\d{6,}[.,]0+"  # An integer that was read as a float.
    r"|#N/[A-Z]|#NV|#\S+[!?]|##+|Err:\d{3}"  # An error value, also a translated one.
    r"|\d\d?-(?:Jan|Feb|Ma[ry]|Apr|Ju[nl]|Aug|Sep|Oct|Nov|Dec)"  # An ID that was read as a date.
    r"|nan|'\d+|=\".*\""  # pandas' missing value, and the escapes that keep a number as text.
)
_SPREADSHEET_DIGIT_COUNT = 15
_MAXIMUM_QUOTED_LENGTH = 15  # Shorter than any factory key.


@functools.lru_cache(64)
def parse_tier(text: str) -> int:
    match = _TIER_PATTERN.fullmatch(text)
    if match is None or int(match[1]) not in TIERS:
        raise InputError(f"tier {_quote_cell(text)} is not a memory size in MB from {TIERS}")
    return int(match[1])


def _quote_cell(text: str) -> str:
    """Omit a long value, which is a factory key if the row's cells are in the wrong order."""
    return repr(text) if len(text) <= _MAXIMUM_QUOTED_LENGTH else f"<{len(text)} characters>"


def read_inventory(path: Path) -> list[InventoryRow]:
    """Return the distinct devices of a file with the columns device_id, site and tier."""
    with _prefix_errors(str(path)), _pause_garbage_collection():
        return _parse_rows(read_cells(path, _ALL_COLUMNS))


def read_factory_inventory(path: Path) -> tuple[list[InventoryRow], dict[str, bytes]]:
    """Like `read_inventory`, and also return the digest of each device's factory_key, by ID."""
    with _prefix_errors(str(path)), _pause_garbage_collection():
        lines = read_cells(path, _FACTORY_COLUMNS)
        digests: dict[str, bytes] = {}
        device_ids: dict[bytes, str] = {}
        for line_number, (device_id, _, _, factory_key) in lines:
            source = f"line {line_number}: the factory_key of {_quote_cell(device_id)}"
            check_factory_key(factory_key, source)
            digest = compute_factory_key_digest(factory_key)
            if digests.setdefault(device_id, digest) != digest:
                raise InputError(f"{source} differs from that in an earlier line")
            if (other_id := device_ids.setdefault(digest, device_id)) != device_id:
                raise InputError(f"{source} is also that of {_quote_cell(other_id)}")
        return _parse_rows(lines), digests


def _parse_rows(lines: list[tuple[int, list[str]]]) -> list[InventoryRow]:
    rows = []
    for line_number, (device_id, site, tier, *_) in lines:
        try:  # `_prefix_errors` would take as long as the checks.
            rows.append(row := InventoryRow(device_id, sys.intern(site), parse_tier(tier)))
            check_inventory_row(row)
        except InputError as error:
            raise InputError(f"line {line_number}: {error}") from error
    is_distinct = len({row.device_id for row in rows}) == len(rows)
    return rows if is_distinct else deduplicate_inventory(rows)


def read_device_ids(path: Path) -> list[str]:
    """Return the distinct values of a file's device_id column."""
    with _prefix_errors(str(path)):
        return list(dict.fromkeys(cells[0] for _, cells in read_cells(path, _ID_COLUMN)))


def read_key_digests(path: Path) -> set[tuple[str, bytes]]:
    """Return the device ID and the digest of each valid factory key. A file need not have any."""
    digests = set()
    with suppress(InputError):
        columns = {**_ID_COLUMN, "factory_key": ()}
        for _, (device_id, key) in read_cells(path, columns, checked_columns=_ID_COLUMN):
            with suppress(InputError):
                _check_cells(columns, [device_id, key])
                check_factory_key(key, path)
                digests.add((device_id, compute_factory_key_digest(key)))
    return digests


@contextmanager
def _pause_garbage_collection() -> Iterator[None]:
    """Collections would visit the rows of a large file again and again, and free none."""
    was_enabled = gc.isenabled()
    gc.disable()
    try:
        yield
    finally:
        if was_enabled:
            gc.enable()


@contextmanager
def _prefix_errors(prefix: str) -> Iterator[None]:
    try:
        yield
    except InputError as error:
        raise InputError(f"{prefix}: {error}") from error


def read_cells(
    path: Path, columns: RequiredColumns, checked_columns: RequiredColumns | None = None
) -> list[tuple[int, list[str]]]:
    """Return the line number and the cells in `columns` of each row.

    `checked_columns` are the leading ones that need a valid cell in every row (default: all).
    """
    checked_columns = checked_columns or columns
    lines: list[str] = []
    header = None
    for text in read_blocks(path):
        if message := describe_binary_line(len(lines) + 1, block := split_lines(text)):
            raise InputError(message)
        lines += block
        header = header or _find_header(lines[:_MAXIMUM_HEADER_LINE_NUMBER], columns)
    if header is None:
        raise InputError("the file is empty")
    indices = [header.columns.index(name) for name in columns]
    # A name, unlike an ID, can be a default that several units share.
    has_names = find_column(list(map(normalize_name, header.cells)), "device_id") is None
    hardware_values: dict[int, dict[str, str]] = {
        index: {}
        for index, name in enumerate(header.columns)
        if has_names and _HARDWARE_ID.fullmatch(name)
    }
    rows = []
    for line_number, row in header.parse_rows(lines[header.line_number :], header.line_number + 1):
        if isinstance(row, str):
            raise InputError(row)
        if row == header.cells:
            continue
        if row[0].startswith("# ") or row[0] in header.cells:
            with _prefix_errors(f"line {line_number}"):
                if _is_repeated_header(header, lines[line_number - 1], columns):
                    continue
        cells = [row[index] for index in indices]
        try:
            _check_cells(checked_columns, cells[: len(checked_columns)])
            for index, values in hardware_values.items():
                if row[index] and values.setdefault(cells[0], row[index]) != row[index]:
                    raise InputError(
                        f"{_quote_cell(cells[0])} has another {header.cells[index]!r} in an "
                        "earlier line; rename the column that identifies a device to device_id"
                    )
            if row[0].startswith(_COMMENT_MARKERS):
                raise InputError(
                    "the first cell may be a value or a comment; start a comment with '# ', "
                    "or move another column to the front"
                )
        except InputError as error:
            raise InputError(f"line {line_number}: {error}") from error
        rows.append((line_number, cells))
    if not rows:
        raise InputError("the file has a header but no devices")
    header.check_index_cell("device_id", rows[0][1][0])
    for index, name in enumerate(columns):
        _check_long_numbers(name, [cells[index] for _, cells in rows])
    return rows


def _is_repeated_header(header: Header, line: str, columns: RequiredColumns) -> bool:
    """Return whether to skip `line`, which may be a header. Refuse one that moves `columns`."""
    if (later := parse_header(line, 0, columns)) is None:
        return line.lstrip().startswith("# ")
    if any(later.columns.index(name) != header.columns.index(name) for name in columns):
        raise InputError(
            f"this header has another order of columns than that in line {header.line_number}; "
            "split the file there, or remove the line if it is a comment"
        )
    return True


def _check_cells(columns: RequiredColumns, cells: list[str]) -> None:
    if all(cells) and not any(map(_DAMAGED_VALUE.fullmatch, cells)):
        return
    for name, cell in zip(columns, cells, strict=True):
        if not cell:
            raise InputError(f"{name} is empty")
        if _DAMAGED_VALUE.fullmatch(cell):
            raise InputError(
                f"{name} is a spreadsheet's rounded number, date, escape or error value; "
                "import the original values as text"
            )


def _check_long_numbers(name: str, cells: list[str]) -> None:
    """Refuse a column whose digits past a spreadsheet's precision are too many zeros for chance."""
    excess_digits = "".join(cell[_SPREADSHEET_DIGIT_COUNT:] for cell in cells if cell.isdecimal())
    if len(excess_digits) >= 3 and not excess_digits.strip("0"):
        raise InputError(
            f"a spreadsheet has rounded each long {name} to {_SPREADSHEET_DIGIT_COUNT} digits; "
            "import the original values as text"
        )


def _find_header(lines: list[str], columns: RequiredColumns) -> Header:
    # A title can start with an empty cell too, so a header that names the ID comes first.
    for required in (columns, {**columns, "device_id": (INDEX_COLUMN,)}):
        for line_number, line in enumerate(lines, start=1):
            if header := parse_header(line, line_number, required):
                _check_id_column(header)
                return header
    if not any(map(str.strip, lines)):
        raise InputError("the file is empty")
    # The message quotes no line, because any inventory may have a column of factory keys.
    raise InputError(
        f"no header row names the columns {', '.join(map(repr, columns))}; add or rename them"
    )


def _check_id_column(header: Header) -> None:
    """Refuse to choose: `id` may be the exporting system's row key, and `name` any other name."""
    other_cells = list(header.cells)
    id_cell = other_cells.pop(header.columns.index("device_id"))
    id_name, names = normalize_name(id_cell), []
    if id_name in _AMBIGUOUS_ID_ALIASES:
        names = [cell for cell in other_cells if _DEVICE_NAME.fullmatch(normalize_name(cell))]
    elif find_column([id_name], "device_id") is None:
        aliases = {alias.replace("_", "") for alias in _ID_COLUMN["device_id"]} - {"id"}
        names = [cell for cell in other_cells if normalize_name(cell).replace("_", "") in aliases]
    if names:
        raise InputError(
            f"line {header.line_number}: both {id_cell!r} and {names[0]!r} may identify a device; "
            "rename the intended column to device_id"
        )

"""Reads CSV tables as people and spreadsheets save them.

Accepts UTF-8 with or without a byte-order mark, any of `DELIMITERS`, title rows above the header,
any letter case in column names, and empty, comment and repeated header rows.
"""

import csv
import re
from collections.abc import Iterable, Iterator, Mapping, Sequence
from contextlib import contextmanager
from dataclasses import dataclass
from itertools import islice
from pathlib import Path
from typing import TextIO

from sparsefed.errors import InputError

DELIMITERS = (",", ";", "\t", "|")
MAXIMUM_LINE_LENGTH = 65_536
MAXIMUM_HEADER_LINE_NUMBER = 100

Row = tuple[int, list[str]]
"""A line number and one stripped cell for each column."""
RequiredColumns = Mapping[str, Sequence[str]]
"""Maps the name of each required column to its aliases, in order of preference."""

_SEPARATORS = re.compile(r"[\W_]+")
_DATE_OR_TIME = re.compile(r"\d+[-/.]\d+[-/.]\d+|\d:\d\d")


def normalize_name(name: str) -> str:
    """Return `name` in lower snake case: `Downlink (Mbps)` becomes `downlink_mbps`."""
    return _SEPARATORS.sub("_", name.lower()).strip("_")


def find_column(columns: Sequence[str], name: str) -> int | None:
    """Return the index of the column `name`, ignoring letter case and word separators."""
    key = _SEPARATORS.sub("", name.lower())
    indices = [index for index, column in enumerate(columns) if column.replace("_", "") == key]
    if len(indices) > 1:
        raise InputError(f"the header has {len(indices)} columns {name!r}; rename or remove one")
    return indices[0] if indices else None


@dataclass(frozen=True)
class Header:
    """A table's format. Required columns have their own name, also where the file uses an alias."""

    line_number: int
    delimiter: str
    columns: tuple[str, ...]
    cells: list[str]
    """The header as the file spells it."""

    def parse_rows(self, lines: Iterable[str], previous_line_number: int) -> Iterator[Row]:
        """Yield the data rows in `lines`, which follow the line `previous_line_number`."""
        reader = csv.reader(lines, delimiter=self.delimiter, skipinitialspace=True, strict=True)
        line_number = previous_line_number
        try:
            for raw_cells in reader:
                line_number = previous_line_number + reader.line_num
                cells = list(map(str.strip, raw_cells))
                if not any(cells) or cells == self.cells or _is_comment(cells):
                    continue
                if len(cells) != len(self.columns):
                    cells = self._resize_row(line_number, cells)
                yield line_number, cells
        except csv.Error as error:
            raise InputError(f"line {line_number + 1}: {error}; check its quotes") from error

    def split_plain_lines(self, lines: Sequence[str]) -> list[list[str]] | None:
        """Return the cells by column, or `None` unless every line is a complete, unquoted row.

        Several times faster than `parse_rows`, but it keeps empty and repeated header rows.
        """
        text = self.delimiter.join(lines)
        column_count = len(self.columns)
        delimiter_counts = {line.count(self.delimiter) for line in lines}
        if '"' in text or "#" in text or delimiter_counts != {column_count - 1}:
            return None
        cells = list(map(str.strip, text.split(self.delimiter)))
        return [cells[index::column_count] for index in range(column_count)]

    def _resize_row(self, line_number: int, cells: list[str]) -> list[str]:
        column_count = len(self.columns)
        if any(cells[column_count:]):
            raise InputError(
                f"line {line_number} has {len(cells)} cells, but the header has {column_count}; "
                f"quote values that contain {self.delimiter!r}"
            )
        return cells[:column_count] + [""] * (column_count - len(cells))


@dataclass(frozen=True)
class Table:
    """An open table: its header, and the unread lines below it."""

    header: Header
    lines: Iterator[str]

    @property
    def columns(self) -> tuple[str, ...]:
        return self.header.columns

    def read_rows(self) -> Iterator[Row]:
        return self.header.parse_rows(self.lines, self.header.line_number)


@contextmanager
def open_table(path: Path, required_columns: RequiredColumns) -> Iterator[Table]:
    """Open the table whose header is the first line of `path` with all `required_columns`.

    An `InputError` that is raised inside the `with` block gets `path` as its prefix.
    """
    try:
        with path.open(encoding="utf-8-sig", newline="") as file:
            lines = _read_lines(file)
            yield Table(read_header(lines, required_columns), lines)
    except UnicodeDecodeError as error:
        raise InputError(f"{path} is not UTF-8 text; save it as CSV in UTF-8") from error
    except InputError as error:
        raise InputError(f"{path}: {error}") from error


def read_header(lines: Iterator[str], required_columns: RequiredColumns) -> Header:
    """Consume `lines` up to and including the header."""
    leading_lines = []
    for line_number, line in enumerate(islice(lines, MAXIMUM_HEADER_LINE_NUMBER), start=1):
        if header := parse_header(line, line_number, required_columns):
            return header
        leading_lines.append(line.strip())
    first_line = next(filter(None, leading_lines), None)
    if first_line is None:
        raise InputError("the file is empty")
    raise InputError(
        f"no header row names the columns {', '.join(map(repr, required_columns))}; "
        f"the file starts with {first_line[:100]!r}"
    )


def parse_header(line: str, line_number: int, required_columns: RequiredColumns) -> Header | None:
    """Return the header in `line`, or `None` if it is a title or a data row."""
    if _DATE_OR_TIME.search(line):  # A title such as "Date;2026-01-05" names a column too.
        return None
    headers = []
    for delimiter in DELIMITERS:
        reader = csv.reader(
            [" ".join(line.splitlines())], delimiter=delimiter, skipinitialspace=True
        )
        cells = [cell.strip() for cell in next(reader, [])]
        if columns := _name_columns(cells, required_columns):
            headers.append(Header(line_number, delimiter, columns, cells))
    return max(headers, key=lambda header: len(header.columns), default=None)


def _name_columns(cells: list[str], required_columns: RequiredColumns) -> tuple[str, ...] | None:
    columns = [normalize_name(cell) for cell in cells]
    for name, aliases in required_columns.items():
        indices = (find_column(columns, spelling) for spelling in (name, *aliases))
        index = next((index for index in indices if index is not None), None)
        if index is None:
            return None
        columns[index] = name
    return tuple(columns)


def _is_comment(cells: list[str]) -> bool:
    """Tell a comment from a row whose first value is such as `#12` or `#N/A`."""
    return cells[0].startswith("#") and (cells[0].startswith("# ") or not any(cells[1:]))


def _read_lines(file: TextIO) -> Iterator[str]:
    line_number = 0
    while line := file.readline(MAXIMUM_LINE_LENGTH + 1):
        line_number += 1
        if len(line) > MAXIMUM_LINE_LENGTH:
            raise InputError(f"line {line_number} exceeds {MAXIMUM_LINE_LENGTH} characters")
        yield line.replace("\N{NO-BREAK SPACE}", " ")  # From text that was pasted into a cell.

"""Splits CSV lines into a header and rows, for telemetry and inventories."""

import csv
import re
from collections.abc import Iterator, Mapping, Sequence
from dataclasses import dataclass, field
from pathlib import Path

from sparsefed.errors import InputError

DELIMITERS = (",", ";", "\t", "|")
MAXIMUM_LINE_LENGTH = 65_536
INDEX_COLUMN = "unnamed_0"
"""An alias for a first column without a name. pandas writes its index there, and names it so."""

Row = tuple[int, list[str] | str]
"""A line number, and one stripped cell for each column or else an error message."""
RequiredColumns = Mapping[str, Sequence[str]]
"""Maps the name of each required column to its aliases, in order of preference."""

_SEPARATORS = re.compile(r"[\W_]+")
_ANY_DELIMITER = re.compile("|".join(map(re.escape, DELIMITERS)))
_ROW_NUMBER = re.compile(r"\d{1,7}")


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


def is_listed(column: str, names: Sequence[str]) -> bool:
    """Return whether one of `names` is a spelling of the normalized name `column`."""
    return any(find_column([column], name) is not None for name in names)


def split_lines(text: str) -> list[str]:
    """Split `text` at line feeds. No-break spaces, from pasted cells, become spaces."""
    return text.replace("\xa0", " ").removesuffix("\n").split("\n") if text else []


def describe_binary_line(first_line_number: int, lines: list[str]) -> str | None:
    """Return an error message if one of `lines`, decoded with replacement, is not a text line."""
    text = "".join(lines)
    if "\ufffd" in text or "\0" in text or max(map(len, lines), default=0) > MAXIMUM_LINE_LENGTH:
        for number, line in enumerate(lines, first_line_number):
            if "\ufffd" in line:
                return f"line {number} is not UTF-8 text; save the file as CSV in UTF-8"
            if "\0" in line:
                return (
                    f"line {number} has NUL bytes, as after a power loss or a truncation; remove "
                    "them or, if the file is in UTF-16, save it as CSV in UTF-8"
                )
            if len(line) > MAXIMUM_LINE_LENGTH:
                return f"line {number} exceeds {MAXIMUM_LINE_LENGTH} characters"
    return None


def read_blocks(path: Path) -> Iterator[str]:
    """Yield the text of `path` in blocks of whole lines, unless a line is too long."""
    with path.open(encoding="utf-8-sig", errors="replace") as file:
        while text := file.read(4 * MAXIMUM_LINE_LENGTH) + file.readline(MAXIMUM_LINE_LENGTH + 1):
            yield text


@dataclass(frozen=True)
class Header:
    """A table's format. Required columns have their own name, also where the file uses an alias."""

    line_number: int = field(compare=False)
    delimiter: str
    columns: tuple[str, ...]
    cells: list[str]
    """The header as the file spells it."""

    @property
    def is_commented(self) -> bool:
        return self.cells[0].startswith("# ")

    def parse_rows(self, lines: Sequence[str], first_line_number: int) -> Iterator[Row]:
        """Yield the rows of `lines`, without empty rows and comments.

        A repeated or changed header is a row, also behind a comment marker.
        """
        index, column_count = 0, len(self.columns)
        while (start := index) < len(lines):
            unread = (lines[index] + "\n" for index in range(start, len(lines)))
            rows = csv.reader(unread, delimiter=self.delimiter, skipinitialspace=True, strict=True)
            try:
                for row in rows:
                    if any(map(self._resembles_row, lines[index + 1 : start + rows.line_num - 1])):
                        raise csv.Error("a quoted cell contains the following rows")
                    number, index = first_line_number + index, start + rows.line_num
                    cells = list(map(str.strip, row))
                    if cells == self.cells or (any(cells) and not self._is_comment(cells)):
                        is_complete = len(cells) == column_count
                        yield number, cells if is_complete else self._resize_row(number, cells)
            except csv.Error as error:
                number, index = first_line_number + index, index + 1
                yield number, f"line {number}: {error}; check its quotes"

    def check_index_cell(self, name: str, cell: str) -> None:
        """Refuse a row number as the value of the required column `name`, if that is unnamed."""
        if self.is_index_column(name) and _ROW_NUMBER.fullmatch(cell):
            raise InputError(
                f"no header row names the column {name!r}, and the unnamed first column starts "
                f"with {cell!r}, which may be a row number; rename the intended column"
            )

    def is_index_column(self, name: str) -> bool:
        return normalize_name(self.cells[self.columns.index(name)]) in ("", INDEX_COLUMN)

    def _is_comment(self, cells: list[str]) -> bool:
        """Tell a comment from a changed header, and from a row that starts with such as `#12`."""
        if not (cells[0].startswith("#") and (cells[0].startswith("# ") or not any(cells[1:]))):
            return False
        names = set(map(normalize_name, _ANY_DELIMITER.split(self.delimiter.join(cells))))
        # If the file marks its headers like this, a list of single words needs only one name.
        is_list = self.is_commented and any(cells[1:]) and " " not in "".join(cells)[2:]
        return len(names & set(map(normalize_name, self.cells)) - {""}) < (1 if is_list else 2)

    def has_all_cells(self, line: str) -> bool:
        rows = csv.reader([line[:MAXIMUM_LINE_LENGTH]], delimiter=self.delimiter)
        return len(next(rows, [])) == len(self.columns)

    def _resembles_row(self, line: str) -> bool:
        has_all_cells = line.count(self.delimiter) == len(self.columns) - 1
        return has_all_cells and any(map(str.isdigit, line))

    def _resize_row(self, line_number: int, cells: list[str]) -> list[str] | str:
        column_count = len(self.columns)
        if any(cells[column_count:]):
            return (
                f"line {line_number} has {len(cells)} cells, but the header has {column_count}; "
                f"quote values that contain {self.delimiter!r}"
            )
        return cells[:column_count] + [""] * (column_count - len(cells))

    def split_plain_lines(self, lines: Sequence[str]) -> list[list[str]]:
        """Return the cells by column, or none unless every line is a complete, unquoted row.

        Several times faster than `parse_rows`, but it keeps empty rows.
        """
        text = self.delimiter.join(lines)
        column_count = len(self.columns)
        delimiter_counts = {line.count(self.delimiter) for line in lines}
        if '"' in text or "#" in text or delimiter_counts != {column_count - 1}:
            return []
        cells = list(map(str.strip, text.split(self.delimiter)))
        return [cells[index::column_count] for index in range(column_count)]


def parse_header(line: str, line_number: int, required_columns: RequiredColumns) -> Header | None:
    """Return the header in `line`, or `None` unless it names all `required_columns`."""
    headers = []
    for delimiter in [each for each in DELIMITERS if each in line] or [","]:
        rows = csv.reader([line[:MAXIMUM_LINE_LENGTH]], delimiter=delimiter, skipinitialspace=True)
        cells = [cell.strip() for cell in next(rows, [])]
        if columns := _name_columns(cells, required_columns):
            headers.append(Header(line_number, delimiter, columns, cells))
    return max(headers, key=lambda header: len(header.columns), default=None)


def _name_columns(cells: list[str], required_columns: RequiredColumns) -> tuple[str, ...] | None:
    columns = [normalize_name(cell) for cell in cells]
    for name, aliases in required_columns.items():
        spellings = [columns[0] or INDEX_COLUMN, *columns[1:]] if any(columns[1:]) else columns
        indices = (find_column(spellings, spelling) for spelling in (name, *aliases))
        index = next((index for index in indices if index is not None), None)
        if index is None:
            return None
        columns[index] = name
    return tuple(columns)

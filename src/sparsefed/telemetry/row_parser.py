"""Converts the lines of a telemetry file to timed rows, for a whole file or for appended lines."""

import re
from collections.abc import Iterable, Sequence
from dataclasses import replace
from datetime import date
from itertools import compress

import numpy as np
from numpy.typing import NDArray

from sparsefed.errors import InputError
from sparsefed.telemetry import tables
from sparsefed.telemetry.faults import AmbiguityError, Diagnostics, FileFault
from sparsefed.telemetry.number_parser import NumberParser, is_text_column
from sparsefed.telemetry.read_options import ReadOptions
from sparsefed.telemetry.series_keys import LABEL_COLUMN_COUNT, LabelEncoder
from sparsefed.telemetry.tables import Header, normalize_name
from sparsefed.telemetry.timestamp_parser import TimestampParser

Rows = NDArray[np.void]
"""Has the fields `line_number`, `time`, `values` (64-bit, for counters) and `labels`, and the
flags `follows_misdated_row` and `follows_clock_step`, which the importer sets."""
_Cells = Sequence[Sequence[str]]  # By column, then by row.

_MAXIMUM_PENDING_CELL_COUNT = 32_768
_TIMESTAMP_ALIASES = (
    *("timestamp_utc", "datetime", "datetime_utc", "unix_time", "epoch", "ts"),
    *("time", "time_utc", "date", tables.INDEX_COLUMN),
)
_SUMMARY_LABEL = re.compile(r"(?:grand )?(?:total|sum|average|mean)s?\b", re.IGNORECASE)
_LETTER = re.compile(r"[^\W\d]")
_DIGIT = re.compile(r"\d")
_NUMBER = re.compile(r"[-\d.,]+")
_DATE_AND_TIME = re.compile(r"\w[-/. ]+\d+[T, ]+\d\d?:\d\d")
_TIMESTAMP_START = re.compile(r"\d|[\w ,.]{1,40} \d\d?:\d\d\b")


class RowParser:
    """Parses consecutive lines. It skips what is invalid, and records a fault.

    A line that names the timestamp column is a header, and applies to the rows below it. A title
    such as `Date,2026-01-05` is therefore replaced by the real header before it has a row. Rows
    whose format has two readings are pending until a later row excludes one.
    """

    def __init__(
        self, columns: Sequence[str] | None, options: ReadOptions, known_date: date | None = None
    ) -> None:
        self._known_date = known_date
        self._requested_columns = tuple(dict.fromkeys(map(normalize_name, columns or ())))
        self.columns, self.options = self._requested_columns, options
        self.diagnostics = Diagnostics()
        self.header: Header | None = None
        self._bound_header: Header | None = None
        self._extended_header: Header | None = None  # See `_find_header`.
        self._is_below_header = False  # No row has followed the header or its last repetition.
        self._has_rows = False
        self._time_column = normalize_name(options.timestamp_column or "timestamp")
        self._time_indices: list[int] = []
        self._pending: tuple[Sequence[int], _Cells] | None = None
        self._batches: list[Rows] = []
        self._timestamps = TimestampParser(options, self.diagnostics)
        self._numbers = NumberParser(",", options.decimal_separator, self.diagnostics)
        self.labels = LabelEncoder()

    @property
    def has_local_times(self) -> bool:
        """Whether a timestamp had no offset, so that `ReadOptions.time_zone` applied."""
        return self._timestamps.has_local_times

    def get_settled_options(self) -> ReadOptions:
        """Return `options`, with each format that the rows below the last header have decided."""
        options = replace(self.options, decimal_separator=self._numbers.separator)
        return self._timestamps.add_settled_formats(options)

    def add_lines(self, first_line_number: int, lines: list[str]) -> Rows:
        """Return the valid rows of `lines`, after the pending rows that `lines` decide."""
        if message := tables.describe_binary_line(first_line_number, lines):
            self.diagnostics.report_fault(message, FileFault.UNREADABLE)
        line_number, unread = first_line_number, lines
        while unread and not self._add_plain_lines(line_number, unread):
            line_count = self._add_lines_until_header(line_number, unread)
            line_number, unread = line_number + line_count, unread[line_count:]
        if self.header is None and any(_DIGIT.search(line.partition("#")[0]) for line in lines):
            self.diagnostics.report_fault(
                f"no header row names the column {self._time_column!r}; add one, or set "
                f"timestamp_column. The lines start with {next(filter(None, lines))[:100]!r}"
            )
        batches, self._batches = self._batches, []
        return self.join_batches(batches)

    def join_batches(self, batches: Sequence[Rows]) -> Rows:
        """Concatenate results of `add_lines`. An empty one can have another number of columns."""
        batches = [rows for rows in batches if len(rows)] or [self._create_rows(0)]
        return np.concatenate(batches) if len(batches) > 1 else batches[0]

    def _add_lines_until_header(self, first_line_number: int, lines: list[str]) -> int:
        """Consume `lines` up to the first one that is below a new header, and return the count."""
        rows: dict[int, list[str]] = {}
        header, next_header, line_count = self.header, None, len(lines)
        for line_number, cells in self._split_rows(first_line_number, lines):
            index = line_number - first_line_number
            if header and cells == header.cells:
                self._is_below_header = True
                continue
            extended_header, self._extended_header = self._extended_header, None
            if extended_header and extended_header.has_all_cells(lines[index]):
                next_header, line_count = extended_header, index
                break
            time_cell = cells[self._time_indices[0]] if isinstance(cells, list) else ""
            if not _TIMESTAMP_START.match(time_cell):
                if next_header := self._find_header(line_number, lines[index], bool(rows)):
                    line_count = index + 1
                    break
                if self._extended_header or lines[index].startswith("# "):
                    continue
                if _SUMMARY_LABEL.match(time_cell) or not _DIGIT.search("".join(cells)):
                    continue  # A title, or a row of totals, names or units.
            self._is_below_header = False
            if isinstance(cells, list):
                rows[line_number] = cells
            else:
                self.diagnostics.report_fault(cells)
        if header and rows:
            self._add_rows(header, list(rows), list(zip(*rows.values(), strict=True)))
        if next_header:
            self._apply_header(next_header)
        return line_count

    def _find_header(self, line_number: int, line: str, has_rows: bool) -> Header | None:
        """Return the header in `line` if it replaces the current one."""
        header, current = self._parse_header(line_number, line), self.header
        if header is None or current is None:
            return header
        if header.is_commented and self._is_comment(header, current):
            return None
        text, current_text = (current.delimiter.join(each.cells) for each in (header, current))
        if text != current_text and text.endswith(current_text):
            # It has new first columns, or follows a row that a power loss has cut. The cell count
            # of the next row tells which.
            has_more_cells = len(header.cells) > len(current.cells)
            self._extended_header = header if has_more_cells else None
            return None
        is_torn = len(header.cells) < 2 or any(map(_is_value, header.cells))
        return None if is_torn and (has_rows or self._has_rows) else header

    def _is_comment(self, header: Header, current: Header) -> bool:
        """Return whether the commented `header` is disabled, or only describes `current`."""
        if _is_description(header, current):
            return True
        if not self._is_below_header or _is_description(current, header):
            return self._is_below_header and not current.is_commented
        shares_only_time = len(set(current.columns) & set(header.columns)) == 1
        lists_types = shares_only_time and len(current.columns) == len(header.columns)
        return lists_types or not current.is_commented

    def _split_rows(self, first_line_number: int, lines: list[str]) -> Iterable[tables.Row]:
        if self.header is None:
            return enumerate([""] * len(lines), first_line_number)
        return self.header.parse_rows(lines, first_line_number)

    def _add_plain_lines(self, first_line_number: int, lines: list[str]) -> bool:
        """The fast path. Return False unless each line is a row whose time starts with a digit."""
        if self.header is None or self._extended_header:
            return False
        for part in (lines[:32], lines):  # Frequent headers must not make this quadratic.
            cells = self.header.split_plain_lines(part)
            time_cells = cells[self._time_indices[0]] if cells else [""]
            if not "0" <= min(time_cells)[:1] <= max(time_cells)[:1] <= "9":
                return False
        self._add_rows(self.header, range(first_line_number, first_line_number + len(lines)), cells)
        self._is_below_header = False
        return True

    def _parse_header(self, line_number: int, line: str) -> Header | None:
        if not _LETTER.search(line):
            return None
        aliases = () if self.options.timestamp_column else _TIMESTAMP_ALIASES
        try:
            header = tables.parse_header(line, line_number, {self._time_column: aliases})
        except InputError as error:
            self.diagnostics.report_fault(f"line {line_number}: {error}")
            return None
        if self.header and header and header.is_index_column(self._time_column):
            # A row of units, or one without its timestamp, also starts with an empty cell.
            return header if set(header.columns) & set(self.columns) else None
        return header

    def _apply_header(self, header: Header) -> None:
        self.header, index = header, header.columns.index(self._time_column)
        self._time_indices, self._is_below_header = [index], True
        if normalize_name(header.cells[index]) in ("time", "time_utc") and "date" in header.columns:
            self._time_indices.insert(0, header.columns.index("date"))
        if not (self._has_rows or self._pending):  # The lines above were a title.
            self.diagnostics.faults.pop(FileFault.INVALID_ROWS, None)
            self.diagnostics.notes.clear()
            self._bound_header, self.columns = None, self._requested_columns

    def _bind_columns(self, header: Header, cells: _Cells) -> None:
        """Start the inference of formats anew, for the first `cells` below a changed `header`."""
        options, diagnostics = self.options, self.diagnostics
        diagnostics.faults.pop(FileFault.MISSING_COLUMN, None)
        header.check_index_cell(self._time_column, cells[self._time_indices[0]][0])
        names = header.columns
        indices = [i for i, name in enumerate(names) if name and i not in self._time_indices]
        text_indices = [index for index in indices if is_text_column(cells[index])]
        if not self.columns:
            self.columns = tuple(names[index] for index in indices if index not in text_indices)
            for index in text_indices:
                diagnostics.notes.add(f"The column {names[index]} is not numeric and is ignored.")
        if not self.columns:
            examples = ", ".join(f"{names[i]} is {cells[i][0][:100]!r}" for i in text_indices)
            raise InputError(f"no column is numeric: {examples or 'there is only a timestamp'}")
        self._indices = {name: self._find_column(header, name) for name in self.columns}
        conditions = (condition.split("=", 1) for condition in options.row_filter)
        self._conditions = [(self._find_column(header, name), value) for name, value in conditions]
        for name in (*options.counter_columns, *options.gauge_columns):
            self._find_column(header, name)
        negated_indices = {self._find_column(header, name) for name in options.negated_columns}
        self._is_negated = [index in negated_indices for index in self._indices.values()]
        state_indices = [self._find_column(header, name) for name in options.state_columns]
        label_columns = [names[index] for index in indices if index not in state_indices]
        self.labels.add_columns(label_columns, [names[index] for index in text_indices])
        self._timestamps = TimestampParser(options, diagnostics, self._known_date)
        self._numbers = NumberParser(header.delimiter, options.decimal_separator, diagnostics)
        self._bound_header, self._pending = header, None

    def _find_column(self, header: Header, name: str) -> int | None:
        if (index := tables.find_column(header.columns, name)) is None:
            self.diagnostics.report_fault(
                f"line {header.line_number}: the header has no column {name!r}; "
                f"it has {', '.join(filter(None, header.columns))}",
                FileFault.MISSING_COLUMN,
            )
        return index

    def _add_rows(self, header: Header, line_numbers: Sequence[int], cells: _Cells) -> None:
        """Add the valid rows. Rows with two readings wait for later rows to exclude one."""
        try:
            if header != self._bound_header:
                self._bind_columns(header, cells)
            if self._pending:
                line_numbers = [*self._pending[0], *line_numbers]
                cells = [[*old, *new] for old, new in zip(self._pending[1], cells, strict=True)]
            for index, value in self._conditions:
                is_match = [] if index is None else [cell == value.strip() for cell in cells[index]]
                line_numbers = list(compress(line_numbers, is_match))
                cells = [list(compress(column, is_match)) for column in cells]
            self._pending = None
            self.diagnostics.faults.pop(FileFault.AMBIGUOUS, None)
            if line_numbers and len(rows := self._convert_cells(header, line_numbers, cells)):
                self._batches.append(rows)
                self._has_rows = True
        except AmbiguityError as error:
            message = f"line {line_numbers[error.row]}: {error}"
            self.diagnostics.report_fault(message, FileFault.AMBIGUOUS)
            if len(cells) * len(line_numbers) <= _MAXIMUM_PENDING_CELL_COUNT:
                self._pending = line_numbers, cells
            else:
                self.diagnostics.report_fault(message)
        except InputError as error:
            self.diagnostics.report_fault(f"line {line_numbers[0]}: {error}")

    def _convert_cells(self, header: Header, line_numbers: Sequence[int], cells: _Cells) -> Rows:
        time_cells, *time_of_day = (cells[index] for index in self._time_indices)
        if time_of_day:
            time_cells = list(map(" ".join, zip(time_cells, *time_of_day, strict=True)))
        empty_cells = [""] * len(line_numbers)
        columns = {
            name: empty_cells if i is None else cells[i] for name, i in self._indices.items()
        }
        rows = self._create_rows(len(line_numbers))
        rows["line_number"] = np.fromiter(line_numbers, np.int64)
        rows["time"] = self._timestamps.parse_cells(time_cells, line_numbers)
        rows["values"] = self._numbers.parse_columns(columns, line_numbers)
        rows["values"][:, self._is_negated] *= -1
        rows["labels"] = self.labels.encode_cells(header.columns, cells)
        return rows.compress(~np.isnan(rows["time"]))

    def _create_rows(self, row_count: int) -> Rows:
        vectors = [("values", "f8", (len(self.columns),)), ("labels", "u1", (LABEL_COLUMN_COUNT,))]
        flags = [("follows_misdated_row", "?"), ("follows_clock_step", "?")]
        return np.zeros(row_count, [("line_number", "i8"), ("time", "f8"), *vectors, *flags])


def _is_description(header: Header, other: Header) -> bool:
    """Return whether `header` only adds words to the names of `other`, as in `load (Mbit/s)`."""
    if len(header.columns) != len(other.columns) or header.columns == other.columns:
        return False
    pairs = zip(header.columns, other.columns, strict=True)
    return all(f"{name}_".startswith(f"{other_name}_") for name, other_name in pairs)


def _is_value(cell: str) -> bool:
    return bool(_NUMBER.fullmatch(cell) or _DATE_AND_TIME.search(cell))

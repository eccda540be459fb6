"""Converts the lines of a telemetry file to samples, for the reader and the follower alike."""

import re
from collections.abc import Iterable, Sequence
from itertools import compress

import numpy as np
from numpy.typing import NDArray

from sparsefed.errors import InputError
from sparsefed.telemetry import tables
from sparsefed.telemetry.faults import AmbiguityError, Diagnostics, FileFault
from sparsefed.telemetry.number_parser import NumberParser, is_text_column
from sparsefed.telemetry.read_options import ReadOptions
from sparsefed.telemetry.series import LABEL_COLUMN_COUNT, LabelEncoder
from sparsefed.telemetry.tables import Header, normalize_name
from sparsefed.telemetry.timestamp_parser import TimestampParser

Samples = NDArray[np.void]
"""Rows with the fields `line_number`, `time`, `values` (64-bit, for counters), `labels`,
`file_index`, `is_new`, which stays true until a follower clears it, `has_predecessor`, which is
false once the row before it has been removed for its timestamp, and `has_same_clock`, which is
false if the removed rows show that the clock has stepped since the last remaining one."""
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


class SampleParser:
    """Collects the samples of consecutive lines. It skips what is invalid, and records a fault.

    Every line that names the timestamp column is a header, and applies to the rows below it. A
    title such as `Date,2026-01-05` is therefore replaced by the real header before it has a row.
    """

    def __init__(self, columns: Sequence[str] | None, options: ReadOptions) -> None:
        self._requested_columns = tuple(dict.fromkeys(map(normalize_name, columns or ())))
        self.columns, self.options = self._requested_columns, options
        self.diagnostics = Diagnostics()
        self.batches: list[Samples] = []
        self.file_index = 0
        """Increases with each file that does not simply continue the previous one."""
        self.known_direction: int | None = None
        """-1 if the last file that showed its order was newest first, and otherwise 1."""
        self.rewritten_file_index: int | None = None
        """The last file that has repeated known rows. Those copies may have been discarded."""
        self.known_time = -np.inf
        """The time of a row from before the file. It shows which field of a date is the year."""
        self.header: Header | None = None
        self._bound_header: Header | None = None
        self._is_below_header = False  # No row has followed the header or its last repetition.
        self._time_column = normalize_name(options.timestamp_column or "timestamp")
        self._time_indices: list[int] = []
        self._last_first_cell: str | None = None
        self._pending: tuple[Sequence[int], _Cells] | None = None

    def add_lines(self, first_line_number: int, lines: list[str]) -> None:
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

    def merge_batches(self) -> Samples:
        """Return all samples in the file's order. There must be a batch."""
        if len(self.batches) > 1:
            self.batches = [np.concatenate(self.batches)]
        return self.batches[0]

    def _add_lines_until_header(self, first_line_number: int, lines: list[str]) -> int:
        """Consume `lines` up to and including the next new header, and return their count."""
        rows: dict[int, list[str]] = {}
        header, next_header = self.header, None
        for line_number, cells in self._split_rows(first_line_number, lines):
            if header and cells == header.cells:
                self._is_below_header = True
                continue
            time_cell = cells[self._time_indices[0]] if isinstance(cells, list) else ""
            if not _TIMESTAMP_START.match(time_cell):
                line = lines[line_number - first_line_number]
                next_header = self._parse_header(line_number, line)
                if next_header and self._is_new_header(next_header, bool(rows or self.batches)):
                    break
                next_header = None
                if line.startswith("# "):
                    continue
                if _SUMMARY_LABEL.match(time_cell) or not _DIGIT.search("".join(cells)):
                    continue  # A title, or a row of totals, names or units.
            self._is_below_header = False
            if isinstance(cells, list):
                rows[line_number], self._last_first_cell = cells, cells[0]
            else:
                self.diagnostics.report_fault(cells)
        if header and rows:
            self._add_rows(header, list(rows), list(zip(*rows.values(), strict=True)))
        if next_header is None:
            return len(lines)
        self._apply_header(next_header)
        return next_header.line_number - first_line_number + 1

    def _is_new_header(self, header: Header, has_rows: bool) -> bool:
        # Right below a header, one behind a comment marker is disabled or a description.
        if self._is_below_header and self.header and header.is_commented:
            columns = self.header.columns
            shares_only_time = len(set(columns) & set(header.columns)) == 1
            is_description = shares_only_time and len(columns) == len(header.columns)
            if is_description or not self.header.is_commented:
                return False
        if has_rows and _is_torn(header):
            return False
        return not self._follows_torn_row(header)

    def _follows_torn_row(self, header: Header) -> bool:
        """Return whether `header` is the current one, appended to the start of a row."""
        if self.header is None:
            return False
        delimiter = self.header.delimiter
        text, current_text = (delimiter.join(each.cells) for each in (header, self.header))
        if text == current_text or not text.endswith(current_text):
            return False
        cells = text.removesuffix(current_text).split(delimiter)
        if any(map(_is_value, cells)):
            return True
        # A text cell, such as a device's name, could also name a new first column.
        if self._last_first_cell is None:
            return bool(cells[0]) and min(len(cells), len(self.header.cells)) > 1
        return bool(cells[0]) and cells[0] == self._last_first_cell

    def _split_rows(self, first_line_number: int, lines: list[str]) -> Iterable[tables.Row]:
        if self.header is None:
            return enumerate([""] * len(lines), first_line_number)
        return self.header.parse_rows(lines, first_line_number)

    def _add_plain_lines(self, first_line_number: int, lines: list[str]) -> bool:
        """The fast path. Return False unless each line is a row whose time starts with a digit."""
        if self.header is None:
            return False
        for part in (lines[:32], lines):  # Frequent headers must not make this quadratic.
            cells = self.header.split_plain_lines(part)
            time_cells = cells[self._time_indices[0]] if cells else [""]
            if not "0" <= min(time_cells)[:1] <= max(time_cells)[:1] <= "9":
                return False
        self._add_rows(self.header, range(first_line_number, first_line_number + len(lines)), cells)
        self._is_below_header, self._last_first_cell = False, cells[0][-1]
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
        if not (self.batches or self._pending):  # The lines above were a title.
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
        state_indices = [self._find_column(header, name) for name in options.state_columns]
        self.labels = LabelEncoder(names, text_indices, indices, state_indices)
        self.timestamps = TimestampParser(options, diagnostics)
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
            if line_numbers and len(samples := self._convert_cells(line_numbers, cells)):
                self.batches.append(samples)
        except AmbiguityError as error:
            message = f"line {line_numbers[error.row]}: {error}"
            self.diagnostics.report_fault(message, FileFault.AMBIGUOUS)
            if len(cells) * len(line_numbers) <= _MAXIMUM_PENDING_CELL_COUNT:
                self._pending = line_numbers, cells
            else:
                self.diagnostics.report_fault(message)
        except InputError as error:
            self.diagnostics.report_fault(f"line {line_numbers[0]}: {error}")

    def _convert_cells(self, line_numbers: Sequence[int], cells: _Cells) -> Samples:
        time_cells, *time_of_day = (cells[index] for index in self._time_indices)
        if time_of_day:
            time_cells = list(map(" ".join, zip(time_cells, *time_of_day, strict=True)))
        empty_cells = [""] * len(line_numbers)
        columns = {
            name: empty_cells if i is None else cells[i] for name, i in self._indices.items()
        }
        vectors = [("values", "f8", (len(columns),)), ("labels", "u1", (LABEL_COLUMN_COUNT,))]
        scalars = [("line_number", "i8"), ("time", "f8"), ("file_index", "i4")]
        flags = [("is_new", "?"), ("has_predecessor", "?"), ("has_same_clock", "?")]
        samples = np.ones(len(line_numbers), [*scalars, *flags, *vectors])
        samples["line_number"] = np.fromiter(line_numbers, np.int64)
        samples["file_index"] = self.file_index
        samples["time"] = self.timestamps.parse_cells(time_cells, line_numbers)
        samples["values"] = self._numbers.parse_columns(columns, line_numbers)
        samples["labels"] = self.labels.encode_cells(cells)
        return samples.compress(~np.isnan(samples["time"]))


def _is_torn(header: Header) -> bool:
    """Return whether `header` is only the start of one, alone or joined with the next row."""
    return len(header.cells) < 2 or any(map(_is_value, header.cells))


def _is_value(cell: str) -> bool:
    return bool(_NUMBER.fullmatch(cell) or _DATE_AND_TIME.search(cell))

"""Converts the lines below a telemetry header to samples."""

import re
from collections.abc import Sequence

import numpy as np

from sparsefed.errors import InputError
from sparsefed.telemetry.number_parser import NumberParser, is_text_column
from sparsefed.telemetry.read_options import ReadOptions
from sparsefed.telemetry.samples import Samples
from sparsefed.telemetry.tables import (
    Header,
    RequiredColumns,
    find_column,
    normalize_name,
    parse_header,
)
from sparsefed.telemetry.timestamp_parser import TimestampParser

_TIMESTAMP = "timestamp"
_TIMESTAMP_ALIASES = (
    *("timestamp_utc", "datetime", "datetime_utc", "unix_time", "epoch", "ts"),
    *("time", "time_utc", "date"),
)
_SUMMARY_LABELS = frozenset({"total", "totals", "grand total", "sum", "average", "mean"})
_DIGIT = re.compile(r"\d")


def get_required_columns(options: ReadOptions) -> RequiredColumns:
    if options.timestamp_column is None:
        return {_TIMESTAMP: _TIMESTAMP_ALIASES}
    return {normalize_name(options.timestamp_column): ()}


class SampleParser:
    """Parses batches of the rows below `header`. `columns=None` selects all numeric columns."""

    def __init__(self, header: Header, columns: Sequence[str] | None, options: ReadOptions) -> None:
        self.header = header
        self.timestamps = TimestampParser(options)
        self.numbers = NumberParser(header.delimiter, options.decimal_separator)
        self.ignored_columns: list[str] = []
        self._required_columns = get_required_columns(options)
        (timestamp_column,) = self._required_columns
        self._time_indices = [self._get_index(timestamp_column)]
        is_time_of_day = normalize_name(header.cells[self._time_indices[0]]) in ("time", "time_utc")
        if is_time_of_day and "date" in header.columns:
            self._time_indices.insert(0, self._get_index("date"))
        for name in (*options.counter_columns, *options.gauge_columns):
            self._get_index(name)
        self._indices = {normalize_name(name): self._get_index(name) for name in columns or ()}

    @property
    def columns(self) -> tuple[str, ...]:
        return tuple(self._indices)

    def parse_lines(self, lines: Sequence[str], previous_line_number: int) -> Samples | None:
        """Parse a batch, column by column. Return `None` if it has no data row."""
        line_numbers, cells = self._split_lines(lines, previous_line_number)
        if not line_numbers:
            return None
        time_cells = zip(*(cells[index] for index in self._time_indices), strict=True)
        times = self.timestamps.parse_cells(list(map(" ".join, time_cells)), line_numbers)
        if not self._indices:
            self._select_numeric_columns(cells, line_numbers[0])
        columns = {name: cells[index] for name, index in self._indices.items()}
        values = self.numbers.parse_columns(columns, line_numbers)
        return Samples(np.array(line_numbers), times, values)

    def _split_lines(
        self, lines: Sequence[str], previous_line_number: int
    ) -> tuple[Sequence[int], Sequence[Sequence[str]]]:
        """Return the line numbers of the data rows, and their cells by column."""
        time_index = self._time_indices[0]
        columns = self.header.split_plain_lines(lines)
        if columns and all(cell[:1].isdigit() for cell in columns[time_index]):
            return range(previous_line_number + 1, previous_line_number + len(lines) + 1), columns
        rows = {}
        for line_number, cells in self.header.parse_rows(lines, previous_line_number):
            if _is_annotation(cells[time_index], cells):
                self._check_repeated_header(line_number, self.header.delimiter.join(cells))
            else:
                rows[line_number] = cells
        return list(rows), list(zip(*rows.values(), strict=True))

    def _check_repeated_header(self, line_number: int, line: str) -> None:
        header = parse_header(line, line_number, self._required_columns)
        if header and header.columns != self.header.columns:
            raise InputError(
                f"line {line_number} is a header with other columns than the one in line "
                f"{self.header.line_number}; split the file there"
            )

    def _get_index(self, name: str) -> int:
        index = find_column(self.header.columns, name)
        if index is None:
            raise InputError(
                f"line {self.header.line_number}: the header has no column {name!r}; "
                f"it has {', '.join(filter(None, self.header.columns))}"
            )
        return index

    def _select_numeric_columns(self, cells: Sequence[Sequence[str]], line_number: int) -> None:
        examples = []
        for index, name in enumerate(self.header.columns):
            if not name or index in self._time_indices:
                continue
            if is_text_column(cells[index]):
                self.ignored_columns.append(name)
                examples.append(f"{name} is {cells[index][0]!r}")
            else:
                self._indices[name] = self._get_index(name)
        if not self._indices:
            reason = ", ".join(examples) or "there is only a timestamp"
            raise InputError(f"line {line_number}: no column is numeric: {reason}")


def _is_annotation(label: str, cells: list[str]) -> bool:
    """Return whether `cells` is a spreadsheet's row of totals, or only has names or units."""
    return label.lower().rstrip(":") in _SUMMARY_LABELS or not _DIGIT.search("".join(cells))

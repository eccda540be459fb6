"""Reads a whole telemetry file, and refuses any invalid or ambiguous value."""

from collections.abc import Iterator, Sequence
from dataclasses import dataclass
from itertools import islice
from pathlib import Path

import numpy as np

from sparsefed.errors import InputError
from sparsefed.telemetry import tables, time_grid
from sparsefed.telemetry.measurements import Telemetry, format_timestamp
from sparsefed.telemetry.read_options import DEFAULT_READ_OPTIONS, ReadOptions
from sparsefed.telemetry.resampling import build_telemetry, list_undeclared_counters
from sparsefed.telemetry.sample_parser import SampleParser, get_required_columns
from sparsefed.telemetry.samples import MAXIMUM_VALUE_COUNT, Samples, concatenate_samples

_BATCH_CELL_COUNT = 32_768


@dataclass(frozen=True)
class TelemetryFile:
    """A file's content, and how it was read."""

    telemetry: Telemetry
    header: tables.Header
    row_count: int
    """Rows with distinct timestamps."""
    repeated_row_count: int
    notes: list[str]
    """Every assumption that the reader made."""


def read_telemetry(
    path: Path, columns: Sequence[str] | None = None, options: ReadOptions = DEFAULT_READ_OPTIONS
) -> Telemetry:
    """Return `columns` of the file `path`, by default all numeric ones."""
    return inspect_telemetry(path, columns, options).telemetry


def inspect_telemetry(
    path: Path, columns: Sequence[str] | None = None, options: ReadOptions = DEFAULT_READ_OPTIONS
) -> TelemetryFile:
    """Return `columns` of the file `path`, with a description of how they were read."""
    notes: list[str] = []
    with tables.open_table(path, get_required_columns(options)) as table:
        parser = SampleParser(table.header, columns, options)
        samples = _parse_all_lines(table.lines, parser, notes).sort_rows()
        parser.timestamps.check_unix_times()
        _check_repeated_rows(samples, parser.columns)
        file_row_count = len(samples)
        samples = samples.drop_repeated_rows()
        interval = options.interval_seconds or _infer_interval(samples)
        telemetry = build_telemetry(samples, parser.columns, interval, options)
    notes += _list_assumptions(parser, samples, options)
    repeated_row_count = file_row_count - len(samples)
    return TelemetryFile(telemetry, parser.header, len(samples), repeated_row_count, notes)


def _is_partial_line(line: str, header: tables.Header) -> bool:
    """Return whether `line` lacks both its line break and cells: it is still being written."""
    named_column_count = sum(map(bool, header.columns))
    return line[-1] not in "\r\n" and line.count(header.delimiter) < named_column_count - 1


def _parse_all_lines(lines: Iterator[str], parser: SampleParser, notes: list[str]) -> Samples:
    batches = []
    line_count, value_count = parser.header.line_number, 0
    batch_line_count = _BATCH_CELL_COUNT // len(parser.header.columns) + 1
    while batch := list(islice(lines, batch_line_count)):
        if _is_partial_line(batch[-1], parser.header):
            notes.append(f"The incomplete last line {batch.pop()[:100]!r} is ignored.")
        if samples := parser.parse_lines(batch, line_count):
            batches.append(samples)
            value_count += samples.values.size
        line_count += len(batch)
        if value_count > MAXIMUM_VALUE_COUNT:
            raise InputError(f"the file has more than {MAXIMUM_VALUE_COUNT:,} values; split it")
    if not batches:
        raise InputError(f"there is no row below the header in line {parser.header.line_number}")
    return concatenate_samples(batches)


def _check_repeated_rows(samples: Samples, columns: tuple[str, ...]) -> None:
    rows = np.flatnonzero(np.diff(samples.times) == 0)
    is_equal = np.isclose(samples.values[rows], samples.values[rows + 1], 0, 0, equal_nan=True)
    if is_equal.all():
        return
    position, column = np.argwhere(~is_equal)[0]
    pair = samples.select_rows(slice(rows[position], rows[position] + 2))
    raise InputError(
        f"lines {pair.line_numbers[0]} and {pair.line_numbers[1]} have the same timestamp "
        f"{format_timestamp(pair.times[0])}, but {columns[column]} is {pair.values[0, column]:g} "
        f"and {pair.values[1, column]:g}; remove one, or set time_zone if these are local times "
        "at the end of daylight saving time"
    )


def _infer_interval(samples: Samples) -> float:
    if len(samples) < 2:
        raise InputError("one row has no interval; add rows or set interval_seconds")
    interval = time_grid.estimate_interval(samples.times)
    if not time_grid.is_regular(samples.times, interval):
        raise InputError(
            f"the timestamps have no regular interval (the best fit is {interval:g} s); "
            "set interval_seconds to average the rows on a grid"
        )
    return interval


def _list_assumptions(parser: SampleParser, samples: Samples, options: ReadOptions) -> list[str]:
    notes = [f"The column {name} is not numeric and is ignored." for name in parser.ignored_columns]
    if parser.timestamps.has_local_times:
        notes.append(f"Timestamps without an offset are in {options.time_zone} (time_zone).")
    if parser.timestamps.date_order:
        notes.append(f"Dates are read as {parser.timestamps.date_order} (date_order).")
    if parser.numbers.is_separator_assumed:
        separator = parser.numbers.decimal_separator
        notes.append(f"{separator!r} is taken to separate decimals (decimal_separator).")
    if parser.timestamps.timestamp_format:
        timestamp_format = parser.timestamps.timestamp_format
        notes.append(f"Numeric timestamps are read as {timestamp_format} (timestamp_format).")
    if parser.timestamps.is_unit_assumed:
        notes.append("Small timestamps are taken to be seconds since 1970 (timestamp_format).")
    return notes + [
        f"The column {name} resembles a cumulative counter but is read unchanged (counter_columns)."
        for name in list_undeclared_counters(samples, parser.columns, options)
    ]

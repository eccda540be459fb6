"""Reads a whole telemetry file, and refuses any invalid or ambiguous value."""

from collections.abc import Sequence
from itertools import count, takewhile
from pathlib import Path

from sparsefed.errors import InputError
from sparsefed.telemetry import tables
from sparsefed.telemetry.faults import FileFault
from sparsefed.telemetry.importer import (
    MAXIMUM_VALUE_COUNT,
    ImportedFile,
    import_rows,
    order_oldest_first,
)
from sparsefed.telemetry.measurements import Telemetry
from sparsefed.telemetry.read_options import DEFAULT_READ_OPTIONS, ReadOptions, format_fault
from sparsefed.telemetry.row_parser import RowParser, Rows


def read_telemetry(
    path: Path, columns: Sequence[str] | None = None, options: ReadOptions = DEFAULT_READ_OPTIONS
) -> Telemetry:
    """Return `columns` of the file `path`, by default all numeric ones."""
    return inspect_telemetry(path, columns, options).telemetry


def read_rotated_telemetry(
    path: Path, columns: Sequence[str] | None, options: ReadOptions
) -> Telemetry:
    """Like `read_telemetry`, but also read `<path>.1`, `<path>.2` and so on, the oldest first."""
    rotated_paths = takewhile(Path.exists, (Path(f"{path}.{number}") for number in count(1)))
    return _import_files([*reversed(list(rotated_paths)), path], columns, options).telemetry


def inspect_telemetry(
    path: Path, columns: Sequence[str] | None = None, options: ReadOptions = DEFAULT_READ_OPTIONS
) -> ImportedFile:
    """Return `columns` of the file `path`, with a description of how they were read."""
    return _import_files([path], columns, options)


def _import_files(
    paths: Sequence[Path], columns: Sequence[str] | None, options: ReadOptions
) -> ImportedFile:
    parser = RowParser(columns, options)
    batches: list[Rows] = []
    for path in paths:
        batches.append(order_oldest_first(_parse_file(path, parser, sum(map(len, batches)))))
        for kind, message in parser.diagnostics.faults.items():
            if kind is not FileFault.AMBIGUOUS or path == paths[-1]:  # A later file can decide.
                raise InputError(format_fault(path, message))
    rows, batches = parser.join_batches(batches), []
    file = import_rows(parser, rows)
    if file.faults:
        cause = next(iter(file.faults.values()))
    elif file.telemetry.row_count:
        return file
    elif len(rows):
        cause = file.misdated_note or "one row has no interval; add rows or set interval_seconds"
    elif parser.header:
        subject = "row_filter matches" if options.row_filter else "there is"
        cause = f"{subject} no row below the header in line {parser.header.line_number}"
    else:
        cause = "the file is empty, or has no header row with a timestamp column"
    raise InputError(format_fault(paths[-1], cause))


def _parse_file(path: Path, parser: RowParser, earlier_row_count: int) -> Rows:
    """Return the rows of `path`, up to the first fault that no later line can resolve."""
    line_number, diagnostics, batches = 1, parser.diagnostics, []
    for text in tables.read_blocks(path):
        lines = tables.split_lines(text)
        if text[-1] != "\n":
            batches.append(parser.add_lines(line_number, lines[:-1]))
            line_number, lines = line_number + len(lines) - 1, lines[-1:]
            if parser.header and _is_partial_line(lines[0], parser.header):
                note = f"The incomplete last line {lines.pop()[:100]!r} is ignored."
                diagnostics.notes.add(note)
        batches.append(parser.add_lines(line_number, lines))
        line_number += len(lines)
        row_count = earlier_row_count + sum(map(len, batches))
        if row_count * len(parser.columns) > MAXIMUM_VALUE_COUNT:
            raise InputError(f"{path} has more than {MAXIMUM_VALUE_COUNT:,} values; split it")
        if parser.header is None or diagnostics.faults.keys() - {FileFault.AMBIGUOUS}:
            break
    return parser.join_batches(batches)


def _is_partial_line(line: str, header: tables.Header) -> bool:
    """Return whether `line`, which has no line break, lacks cells: it is still being written."""
    has_all_cells = line.count(header.delimiter) >= sum(map(bool, header.columns)) - 1
    return not has_all_cells and len(line) <= tables.MAXIMUM_LINE_LENGTH

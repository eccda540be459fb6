"""Reads a whole telemetry file, and refuses any invalid or ambiguous value."""

from collections.abc import Sequence
from itertools import count, takewhile
from pathlib import Path

from sparsefed.errors import InputError
from sparsefed.telemetry import tables
from sparsefed.telemetry.faults import FileFault
from sparsefed.telemetry.file_versions import reverse_newest_first
from sparsefed.telemetry.measurements import Telemetry
from sparsefed.telemetry.read_options import DEFAULT_READ_OPTIONS, ReadOptions, format_fault
from sparsefed.telemetry.resampling import MAXIMUM_VALUE_COUNT, TelemetryFile
from sparsefed.telemetry.sample_parser import SampleParser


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
    parser = SampleParser(columns, options)
    for rotated_path in reversed(list(rotated_paths)):
        _parse_file(rotated_path, parser)
        for kind, message in parser.diagnostics.faults.items():
            if kind is not FileFault.AMBIGUOUS:  # A later file can resolve that.
                raise InputError(format_fault(rotated_path, message))
    return _read_last_file(path, parser, options).telemetry


def inspect_telemetry(
    path: Path, columns: Sequence[str] | None = None, options: ReadOptions = DEFAULT_READ_OPTIONS
) -> TelemetryFile:
    """Return `columns` of the file `path`, with a description of how they were read."""
    return _read_last_file(path, SampleParser(columns, options), options)


def _read_last_file(path: Path, parser: SampleParser, options: ReadOptions) -> TelemetryFile:
    _parse_file(path, parser)
    file = TelemetryFile(parser)
    if file.faults:
        raise InputError(format_fault(path, next(iter(file.faults.values()))))
    if file.telemetry.row_count:
        return file
    if parser.batches:
        cause = file.misdated_note or "one row has no interval; add rows or set interval_seconds"
    elif parser.header:
        subject = "row_filter matches" if options.row_filter else "there is"
        cause = f"{subject} no row below the header in line {parser.header.line_number}"
    else:
        cause = "the file is empty, or has no header row with a timestamp column"
    raise InputError(format_fault(path, cause))


def _parse_file(path: Path, parser: SampleParser) -> None:
    """Give `parser` the lines of `path`, up to the first fault that no later line can resolve."""
    line_number, diagnostics = 1, parser.diagnostics
    first_row = sum(map(len, parser.batches))
    for text in tables.read_blocks(path):
        lines = tables.split_lines(text)
        if text[-1] != "\n":
            parser.add_lines(line_number, lines[:-1])
            line_number, lines = line_number + len(lines) - 1, lines[-1:]
            if parser.header and _is_partial_line(lines[0], parser.header):
                note = f"The incomplete last line {lines.pop()[:100]!r} is ignored."
                diagnostics.notes.add(note)
        parser.add_lines(line_number, lines)
        line_number += len(lines)
        if sum(map(len, parser.batches)) * len(parser.columns) > MAXIMUM_VALUE_COUNT:
            raise InputError(f"{path} has more than {MAXIMUM_VALUE_COUNT:,} values; split it")
        if parser.header is None or diagnostics.faults.keys() - {FileFault.AMBIGUOUS}:
            break
    reverse_newest_first(parser, first_row)


def _is_partial_line(line: str, header: tables.Header) -> bool:
    """Return whether `line`, which has no line break, lacks cells: it is still being written."""
    has_all_cells = line.count(header.delimiter) >= sum(map(bool, header.columns)) - 1
    return not has_all_cells and len(line) <= tables.MAXIMUM_LINE_LENGTH

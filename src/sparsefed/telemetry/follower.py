"""Follows a telemetry file that grows and rotates, in bounded memory."""

import logging
from collections.abc import Iterator, Sequence
from contextlib import closing
from pathlib import Path

import numpy as np

from sparsefed.errors import InputError
from sparsefed.telemetry import tables, time_grid
from sparsefed.telemetry.line_follower import LineFollower
from sparsefed.telemetry.measurements import Telemetry
from sparsefed.telemetry.read_options import DEFAULT_READ_OPTIONS, ReadOptions
from sparsefed.telemetry.resampling import build_telemetry
from sparsefed.telemetry.sample_parser import SampleParser, get_required_columns
from sparsefed.telemetry.samples import Samples, concatenate_samples
from sparsefed.units import SECONDS_PER_DAY

FOLLOWED_SECONDS = 28 * SECONDS_PER_DAY
MAXIMUM_FOLLOWED_ROW_COUNT = 50_000

_logger = logging.getLogger(__name__)


class TelemetryFollower:
    """The recent rows of `path`, and of its predecessor `<path>.1` if there is one at the start.

    A line counts once its line break is written. A power loss can leave a damaged line, so an
    invalid line is logged and skipped, unless no line has been valid yet. Of two rows with the
    same timestamp, the later one counts.
    """

    def __init__(
        self, path: Path, columns: Sequence[str], options: ReadOptions = DEFAULT_READ_OPTIONS
    ) -> None:
        self._path, self._options = path, options
        self._columns = tuple(map(tables.normalize_name, columns))
        self._required_columns = get_required_columns(options)
        if not path.exists():
            _logger.warning("%s does not exist yet", path)
        self._reset()

    def poll(self) -> Telemetry:
        """Read new lines and return the telemetry, which is empty until the interval is known."""
        try:
            self._read_lines(self._lines)
            if self._parser and self._has_new_samples:
                self._parser.timestamps.check_unix_times()
                self._update_telemetry()
        except InputError as error:
            # The next poll starts over, so that it reports the error until the file is corrected.
            self.close()
            self._reset()
            raise InputError(f"{self._path}: {error}") from error
        return self._telemetry

    def close(self) -> None:
        self._lines.close()

    def _reset(self) -> None:
        self._lines = LineFollower(self._path)
        self._parser: SampleParser | None = None
        values = np.empty((0, len(self._columns)))
        self._samples = Samples(np.empty(0, np.int64), np.empty(0), values)
        self._has_new_samples = False
        interval = self._options.interval_seconds or 1.0
        self._telemetry = Telemetry(0.0, interval, self._columns, values.astype(np.float32))

        rotated_path = self._path.with_name(f"{self._path.name}.1")
        try:
            with closing(LineFollower(rotated_path)) as lines:
                self._read_lines(lines)
        except (InputError, OSError) as error:
            _logger.warning("%s is ignored: %s", rotated_path, error)

    def _read_lines(self, follower: LineFollower) -> None:
        for line_count, lines in follower.read_batches():
            is_at_start = self._parser is None or line_count == 0
            skipped_count = self._skip_to_header(line_count, lines) if is_at_start else 0
            self._add_rows(line_count + skipped_count, lines[skipped_count:])

    def _skip_to_header(self, line_count: int, lines: list[str]) -> int:
        """Adopt the header in `lines`, if any, and return the number of lines up to it."""
        for count, line in enumerate(lines[: tables.MAXIMUM_HEADER_LINE_NUMBER], start=1):
            if self._apply_header(line_count + count, line):
                return count
        if self._parser is None:
            self._report_missing_header(line_count, lines)
        return 0

    def _report_missing_header(self, line_count: int, lines: list[str]) -> None:
        """Raise InputError, unless `lines` may be a title that the header will follow."""
        (name,) = self._required_columns
        message = f"no header row names the column {name!r}"
        is_header_late = line_count + len(lines) >= tables.MAXIMUM_HEADER_LINE_NUMBER
        if is_header_late or any(line[:1].isdigit() for line in lines):
            raise InputError(message)
        _logger.warning("%s: %s yet", self._path, message)

    def _apply_header(self, line_number: int, line: str) -> bool:
        """Return whether `line` is a header. If it is, it applies to the following lines."""
        header = tables.parse_header(line, line_number, self._required_columns)
        # An unchanged header keeps the inferred date order and decimal separator.
        if header and (self._parser is None or header != self._parser.header):
            self._parser = SampleParser(header, self._columns, self._options)
        return header is not None

    def _add_rows(self, line_count: int, lines: list[str]) -> None:
        errors: list[InputError] = []
        batches = list(self._parse_valid_lines(line_count, lines, errors))
        if errors and not batches and len(self._samples) == 0:
            raise errors[0]
        if errors:
            _logger.warning("%s: skipped %d lines; %s", self._path, len(errors), errors[0])
        if batches:
            samples = concatenate_samples([self._samples, *batches])
            self._samples = samples.select_rows(slice(-MAXIMUM_FOLLOWED_ROW_COUNT, None))
            self._has_new_samples = True

    def _parse_valid_lines(
        self, line_count: int, lines: list[str], errors: list[InputError]
    ) -> Iterator[Samples]:
        """Yield the samples of the valid `lines`. Bisection isolates the others into `errors`."""
        try:
            if self._parser and (samples := self._parser.parse_lines(lines, line_count)):
                yield samples
        except InputError as error:
            if middle := len(lines) // 2:
                yield from self._parse_valid_lines(line_count, lines[:middle], errors)
                yield from self._parse_valid_lines(line_count + middle, lines[middle:], errors)
            elif not self._apply_header(line_count + 1, lines[0]):
                errors.append(error)

    def _update_telemetry(self) -> None:
        self._has_new_samples = False
        # The window follows the last written row, not the latest timestamp, so the history
        # returns as soon as a wrong clock has been corrected.
        times = self._samples.times
        is_recent = np.abs(times - times[-1]) <= FOLLOWED_SECONDS
        samples = self._samples.select_rows(is_recent).sort_rows().drop_repeated_rows()
        if len(samples) < 2 and self._options.interval_seconds is None:
            return
        interval = self._options.interval_seconds or time_grid.estimate_interval(samples.times)
        first_time = samples.times[-1] - interval * (MAXIMUM_FOLLOWED_ROW_COUNT - 1)
        samples = samples.select_rows(samples.times >= first_time)
        self._telemetry = build_telemetry(samples, self._columns, interval, self._options)

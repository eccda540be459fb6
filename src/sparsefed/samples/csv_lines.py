"""Parses the new lines of a followed CSV file, in the format that its first lines have settled."""

import csv
import io
from collections.abc import Iterator, Sequence
from contextlib import suppress
from dataclasses import dataclass, replace
from datetime import date
from functools import partial
from itertools import pairwise
from pathlib import Path
from typing import Any

import numpy as np

from sparsefed.forecasting.features import HISTORY_ROW_COUNT
from sparsefed.samples.line_follower import FileStart, LineFollower, Position
from sparsefed.samples.row_log import get_history_capacity
from sparsefed.telemetry import chronology, time_grid
from sparsefed.telemetry.faults import FileFault, FileFaults
from sparsefed.telemetry.read_options import ReadOptions
from sparsefed.telemetry.row_parser import RowParser, Rows
from sparsefed.telemetry.series_keys import LABEL_COLUMN_COUNT
from sparsefed.units import SECONDS_PER_HOUR

_MAXIMUM_LINE_COUNT = 50_000
_SERIES_LINE_COUNT = 24
_RENAME_STEP_COUNT = 1.5
_SETTLED_OPTION_NAMES = ("date_order", "decimal_separator", "timestamp_format")


@dataclass(frozen=True, slots=True)
class FileFormat:
    header_line: str = ""
    option_values: tuple[str, ...] = ()
    """By `_SETTLED_OPTION_NAMES`. An empty value is still open."""


class CsvLines:
    def __init__(
        self,
        path: Path,
        columns: tuple[str, ...],
        options: ReadOptions,
        file_format: FileFormat,
        position: Position,
        known_date: date | None = None,
    ) -> None:
        pairs = zip(_SETTLED_OPTION_NAMES, file_format.option_values, strict=False)
        settled: dict[str, Any] = {name: value for name, value in pairs if value}
        self.parser = RowParser(columns, replace(options, **settled), known_date)
        self.parser.add_lines(1, [file_format.header_line])
        self._follower = LineFollower(path, position)
        self.row_position = position
        """The end of the last batch of lines that had a row."""
        self.is_resumed = position.offset > 0 and self._follower.position == position
        self.has_lines = False
        self._has_open_file = False  # Whether the follower's file is that of the last rows.
        self._read_faults: FileFaults = {}
        self._series_fault: FileFaults = {}
        # The newest lines with their encoder, after the newest one of the followed series.
        self._recent_rows, self._labels = self.parser.join_batches([]), self.parser.labels
        # Two consecutive lines confirm a label, so that one extra line cannot replace the series.
        self._confirmed_labels = np.zeros(LABEL_COLUMN_COUNT, np.uint8)

    @property
    def faults(self) -> FileFaults:
        return self.parser.diagnostics.faults | self._series_fault | self._read_faults

    @property
    def modification_time(self) -> float:
        return self._follower.modification_time

    def get_format(self) -> FileFormat:
        options, text = self.parser.get_settled_options(), io.StringIO()
        if header := self.parser.header:
            csv.writer(text, delimiter=header.delimiter, lineterminator="").writerow(header.cells)
        values = tuple(getattr(options, name) or "" for name in _SETTLED_OPTION_NAMES)
        return FileFormat(text.getvalue(), values)

    def read_files(self, known_time: float) -> Iterator[tuple[FileStart | None, Rows]]:
        """Yield the new rows of each file that has new lines, and how that file has started.

        Of a long file that has replaced another, most rows before `known_time` are omitted.
        """
        start, rows, self._read_faults, self._has_open_file = None, None, {}, False
        is_first_read = not self.row_position.offset
        try:
            for batch in self._follower.read_batches():
                if rows is None:
                    for kind in (FileFault.UNREADABLE, FileFault.INVALID_ROWS):
                        self.parser.diagnostics.faults.pop(kind, None)
                # Without a stored position, `<path>.1` and `path` are one import.
                is_joined = batch.start is FileStart.ROTATED and is_first_read
                if rows is None or (batch.start and not is_joined):
                    if rows is not None:
                        yield start, rows
                    start, rows = batch.start, self.parser.join_batches([])
                if len(new_rows := self.parser.add_lines(batch.first_line_number, batch.lines)):
                    rows = self.join_rows([rows, new_rows])
                    self.row_position = self._follower.position
                    if start is FileStart.REPLACED:
                        # A local time can still move by an hour, to its second pass.
                        is_kept = rows["time"] >= known_time - 2 * SECONDS_PER_HOUR
                        is_kept[-_SERIES_LINE_COUNT:] = True
                        is_kept[:-1] |= is_kept[1:]  # It shows a step of the clock.
                        rows = rows[is_kept]
        except OSError as error:
            self._read_faults[FileFault.UNREADABLE] = error.strerror or str(error)
        if rows is not None:
            self.has_lines = True
            self._has_open_file = self.row_position.offset <= self._follower.position.offset
            yield start, rows

    def read_whole_file(self) -> Rows | None:
        """Return all rows of the file that `read_files` has last yielded, if it still has them."""
        if self._has_open_file:
            with suppress(OSError):
                rows = self.parser.join_batches([])
                for batch in self._follower.read_again():
                    new_rows = self.parser.add_lines(batch.first_line_number, batch.lines)
                    rows = self.join_rows([rows, new_rows])
                return rows
        return None

    def join_rows(self, batches: Sequence[Rows]) -> Rows:
        """Concatenate `batches`, without the lines for which the row log has no room."""
        rows = self.parser.join_batches(batches)
        if len(rows) <= HISTORY_ROW_COUNT:
            return rows
        times = np.sort(rows["time"])
        step = max(time_grid.compute_median(np.diff(times)), 1e-3)
        interval = max(self.parser.options.interval_seconds or 0, step)
        count = int((get_history_capacity(interval) + 1) * interval / step)
        count = min(max(count, HISTORY_ROW_COUNT), _MAXIMUM_LINE_COUNT, len(rows))
        is_kept = rows["time"] > times[-count]
        # The order or some dates may be wrong, so both the last and the newest lines stay.
        is_kept[-count:] |= not chronology.is_newest_first(rows["time"])
        return rows.compress(is_kept)

    def record_series(self, rows: Rows) -> None:
        """Take `rows` as the newest lines of the followed series."""
        rows = rows[-_SERIES_LINE_COUNT:]
        self._recent_rows, self._labels = np.concatenate([rows[-1:], rows]), self.parser.labels
        self._confirmed_labels = rows["labels"][-1].copy()
        self._confirm_labels(rows)

    def select_series(self, rows: Rows) -> Rows:
        """Return `rows` without those of another series, which are a fault."""
        if self._labels is not self.parser.labels or not len(self._recent_rows):
            self.record_series(rows[:1])
        followed, recent = self._recent_rows[:1], self._recent_rows[1:]
        recent = np.concatenate([recent, rows[-_SERIES_LINE_COUNT:]])[-2 * _SERIES_LINE_COUNT :]
        window, self._series_fault = np.concatenate([followed, recent]), {}
        for column in np.flatnonzero((window["labels"] != followed["labels"]).any(axis=0)):
            labels = window["labels"] * (np.arange(window["labels"].shape[1]) == column)
            list_conditions = partial(self._labels.list_series_conditions, window["time"], labels)
            is_followed = rows["labels"][:, column] == self._confirmed_labels[column]
            # A whole file with a rename is refused, but here that would drop every later line.
            conditions = list_conditions(allows_renames=True)
            if conditions or (list_conditions() and not self._has_label_ended(window, column)):
                rows = rows[is_followed]
            for condition in conditions:
                self._series_fault[FileFault.AMBIGUOUS] = (
                    "the lines of a second series are ignored; select one with row_filter, such "
                    f"as {condition[:200]!r}, or list that column in state_columns"
                )
        self._recent_rows = np.concatenate([rows[-1:] if len(rows) else followed, recent])
        self._confirm_labels(np.concatenate([followed, rows[-_SERIES_LINE_COUNT:]]))
        return rows

    def _has_label_ended(self, window: Rows, column: np.intp) -> bool:
        """Return whether the followed label has missed a line. Only then is another a rename."""
        is_followed = window["labels"][:, column] == self._confirmed_labels[column]
        times = np.sort(window["time"][is_followed])
        if not (gaps := np.diff(times)).any():
            return True
        step = time_grid.compute_median(gaps[gaps > 0])
        return bool(abs(window["time"][-1] - times[-1]) > _RENAME_STEP_COUNT * step)

    def _confirm_labels(self, rows: Rows) -> None:
        for previous_labels, labels in pairwise(rows["labels"]):
            np.copyto(self._confirmed_labels, labels, where=labels == previous_labels)

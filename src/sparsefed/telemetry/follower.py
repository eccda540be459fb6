"""Follows a telemetry file that grows and rotates, in bounded memory."""

import math
import time
from collections.abc import Callable, Sequence
from contextlib import closing, suppress
from pathlib import Path

import numpy as np
from numpy.typing import NDArray

from sparsefed.errors import InputError
from sparsefed.telemetry.chronology import is_newest_first
from sparsefed.telemetry.faults import FileFault, FileFaults
from sparsefed.telemetry.file_versions import reverse_newest_first
from sparsefed.telemetry.line_follower import LineFollower
from sparsefed.telemetry.measurements import Telemetry
from sparsefed.telemetry.read_options import DEFAULT_READ_OPTIONS, ReadOptions, format_fault
from sparsefed.telemetry.resampling import TelemetryFile
from sparsefed.telemetry.sample_parser import SampleParser
from sparsefed.units import SECONDS_PER_DAY, SECONDS_PER_HOUR

FOLLOWED_SECONDS = 28 * SECONDS_PER_DAY
MAXIMUM_FOLLOWED_ROW_COUNT = 50_000
REWRITE_TIMEOUT_SECONDS = 30

_MINIMUM_KEPT_ROW_COUNT = 10_000
_DISCARD_INTERVAL_ROW_COUNT = 5_000
_MINIMUM_EXPORT_GAP_ROW_COUNT = 12
_MAXIMUM_LOGGED_ROW_COUNT = 12  # More rows in a new file's first poll are likely an export.
_SHORT_INTERVAL_SECONDS = 600
_MAXIMUM_WRITE_DELAY_SECONDS = 3 * SECONDS_PER_HOUR  # Above it, the rows can be a recording.
_LINE_FAULTS = (FileFault.UNREADABLE, FileFault.INVALID_ROWS)


class TelemetryFollower:
    """The recent rows of `path`, and of its predecessor `<path>.1` if there is one at the start.

    It reads a file as `read_telemetry` does, but continues after a fault. A line counts once its
    line break is written. The telemetry has at most `row_limit` rows.
    """

    def __init__(
        self,
        path: Path,
        columns: Sequence[str],
        options: ReadOptions = DEFAULT_READ_OPTIONS,
        row_limit: int = MAXIMUM_FOLLOWED_ROW_COUNT,
        get_uptime: Callable[[], float] = time.monotonic,
        known_time: float = -math.inf,
    ) -> None:
        self.faults: FileFaults = {}
        """What is wrong with the file as a whole, or with the lines that were read last."""
        self.known_interval: float | None = None
        """The interval of rows from before the file. It applies until the file confirms its own."""
        self.known_time = known_time
        """The timestamp of the newest row. It tells the two passes of a repeated hour apart."""
        self.repeats_known_rows: Callable[[Telemetry], bool] = lambda _: False
        """Whether the given rows are mostly copies of those from before the file."""
        self.new_times: NDArray[np.float64] = np.empty(0)
        """The timestamps of the rows that the last poll has added or changed."""
        self.last_written_time = -math.inf
        """The timestamp of the last sample with a target, in the order of measurement."""
        self._row_limit, self._get_uptime = row_limit, get_uptime
        self._rewrite_deadline, self._awaited_file_index = math.inf, 0
        # Of the last sample's file, and that time minus the timestamp when the newest row arrived.
        self._modification_time = self._write_delay = math.nan
        self._path, self._lines = path, LineFollower(path)
        self._parser = SampleParser(columns, options)
        self._telemetry = TelemetryFile(self._parser).telemetry
        self._content_faults: FileFaults = {}
        self._date_message: str | None = None
        self._has_new_lines = self._has_polled_lines = self._is_truncated = False
        with suppress(OSError), closing(LineFollower(Path(f"{path}.1"))) as rotated_lines:
            self._read_lines(rotated_lines)
        self._parser.file_index += reverse_newest_first(self._parser)
        self._clear_line_faults()
        if self._parser.diagnostics.faults.keys() == {FileFault.AMBIGUOUS}:
            with suppress(OSError):  # `path` can resolve the ambiguity.
                self._read_lines(self._lines)
            is_usable = FileFault.AMBIGUOUS not in self._parser.diagnostics.faults
        else:
            is_usable = not self._parser.diagnostics.faults
        if not is_usable:  # The format may have been corrected since.
            self._lines.close()
            self._parser = SampleParser(columns, options)

    def start(self) -> Telemetry:
        """Poll. Raise `InputError` if the file needs an option, or has lines but no valid value."""
        telemetry = self.poll()
        has_values = any(np.isfinite(batch["values"]).any() for batch in self._parser.batches)
        for kind in self._content_faults:
            if not (has_values and kind in (*_LINE_FAULTS, FileFault.WRONG_DATES)):
                raise InputError(self.faults[kind])
        return telemetry

    def poll(self) -> Telemetry:
        """Read new lines and return the telemetry, which is empty until the interval is known."""
        read_faults, self.new_times = {}, np.empty(0)
        try:
            self._read_lines(self._lines)
        except OSError as error:
            read_faults[FileFault.UNREADABLE] = error.strerror or str(error)
        if self._has_new_lines or self._get_uptime() >= self._rewrite_deadline:
            self._update_telemetry()
        faults = self._content_faults | read_faults
        self.faults = {kind: format_fault(self._path, message) for kind, message in faults.items()}
        return self._telemetry

    def is_awaiting_rewrite(self) -> bool:
        return self._rewrite_deadline < math.inf

    def close(self) -> None:
        self._lines.close()

    def _read_lines(self, lines: LineFollower) -> None:
        read_count, has_discarded, kept_count = 0, False, sum(map(len, self._parser.batches))
        self._parser.known_time = self.known_time
        for batch in lines.read_batches():
            self._has_new_lines = True
            # The file of the first poll continues `<path>.1`, as it does for the reader.
            self._parser.file_index += batch[0] == 1 and self._has_polled_lines
            batch_count = len(self._parser.batches)
            self._parser.add_lines(*batch)
            if len(self._parser.batches) > batch_count:
                self._modification_time = lines.modification_time
            read_count += len(batch[1])
            # Copies of the rows in memory are no reason to discard any.
            if read_count >= _DISCARD_INTERVAL_ROW_COUNT + kept_count and self._parser.batches:
                # The rows of a long file would otherwise be the peak of the agent's memory.
                read_count, has_discarded, kept_count = 0, True, 0
                self._discard_expired_samples(is_reading=True)
            if (excess := sum(map(len, self._parser.batches)) - MAXIMUM_FOLLOWED_ROW_COUNT) > 0:
                samples = self._parser.merge_batches()
                is_one_file = samples["file_index"][0] == samples["file_index"][-1]
                is_reversed = is_one_file and is_newest_first(samples["time"])
                self._parser.batches = [samples[:-excess] if is_reversed else samples[excess:]]
                self._is_truncated = True
        if has_discarded:
            self._discard_expired_samples()

    def _clear_line_faults(self) -> None:
        for kind in _LINE_FAULTS:
            self._parser.diagnostics.faults.pop(kind, None)

    def _clear_new_flags(self) -> None:
        for samples in self._parser.batches:
            samples["is_new"] = False

    def _update_telemetry(self) -> None:
        self._has_new_lines, self._has_polled_lines = False, True
        file = TelemetryFile(
            self._parser,
            FOLLOWED_SECONDS,
            self._row_limit,
            self.known_interval,
            self.known_time,
            self._estimate_last_time(),
        )
        if self._is_incomplete_rewrite(file) and self._continue_rewrite_timer():
            if not self._telemetry.row_count:  # The rows at the start are the past.
                self._clear_new_flags()
            return
        self._rewrite_deadline = math.inf
        self._clear_line_faults()
        if file.telemetry.row_count:
            self._measure_write_delay(file.telemetry.end_time)
            self._telemetry, self.new_times = file.telemetry, file.new_times
            if self._is_truncated and file.row_count > _count_observed_rows(file.telemetry) > 1:
                # The oldest row can be the average of only some of its samples.
                self._telemetry = file.telemetry.select_newest_rows(file.telemetry.row_count - 1)
            self.known_time = file.telemetry.end_time
            self.last_written_time = file.last_written_time
            self._clear_new_flags()
            self._discard_expired_samples()
        # Rows with wrong dates can stay in memory, so they are a fault only when they change.
        message = file.faults.pop(FileFault.WRONG_DATES, file.misdated_note)
        if message and message != self._date_message:
            file.faults[FileFault.WRONG_DATES] = message
        self._content_faults, self._date_message = file.faults, message

    def _measure_write_delay(self, end_time: float) -> None:
        earlier = self._telemetry
        if 0 < earlier.row_count <= earlier.find_nearest_rows(end_time):
            self._write_delay = self._modification_time - end_time

    def _estimate_last_time(self) -> float:
        """Return the timestamp that the file's modification time implies, or NaN if none."""
        if abs(self._write_delay) <= _MAXIMUM_WRITE_DELAY_SECONDS:
            return self._modification_time - self._write_delay
        # A row can be dated by the start or the end of its interval, so only a short one tells.
        is_short = (self.known_interval or math.inf) <= _SHORT_INTERVAL_SECONDS
        return self._modification_time if is_short else math.nan

    def _is_incomplete_rewrite(self, file: TelemetryFile) -> bool:
        """Return whether `file` repeats known or expired rows, and ends before the newest one."""
        rows = file.telemetry
        minimum_end_time = self.known_time - rows.interval_seconds / 2
        if not rows.row_count or rows.end_time >= minimum_end_time:
            return False
        if self._telemetry.row_count:
            has_copies = self._parser.rewritten_file_index == self._parser.file_index
            return has_copies or self._has_only_expired_rows(self._telemetry.interval_seconds)
        if abs(time.time() - self._modification_time) > REWRITE_TIMEOUT_SECONDS:
            return False  # Nothing is writing the file. A power loss can have removed its end.
        has_newest_row = self._parser.merge_batches()["time"].max() >= minimum_end_time
        if has_newest_row or file.faults:
            return False
        return self.repeats_known_rows(rows) or self._has_only_expired_rows(rows.interval_seconds)

    def _has_only_expired_rows(self, interval: float) -> bool:
        """Return whether the last file is an export that has too few kept rows for a comparison."""
        samples = self._parser.merge_batches()
        is_last_file = samples["file_index"] == self._parser.file_index
        end_time = samples["time"].max(initial=-math.inf, where=is_last_file)
        kept_seconds = min(FOLLOWED_SECONDS, self._row_limit * interval)
        maximum_time = self.known_time - kept_seconds + _MAXIMUM_LOGGED_ROW_COUNT * interval
        return bool(is_last_file.sum() > _MAXIMUM_LOGGED_ROW_COUNT and end_time < maximum_time)

    def _continue_rewrite_timer(self) -> bool:
        """Start or continue to wait for the rest of the file. Return False once that has ended.

        A complete export after a backward clock step has the same lines, and needs its forecast.
        """
        uptime, file_index = self._get_uptime(), self._parser.file_index
        if self._rewrite_deadline == math.inf:
            self._rewrite_deadline = uptime + REWRITE_TIMEOUT_SECONDS
            self._awaited_file_index = file_index
        return uptime < self._rewrite_deadline and file_index == self._awaited_file_index

    def _discard_expired_samples(self, is_reading: bool = False) -> None:
        """Keep enough for the telemetry at the usual rate, whatever the last date is.

        The order or some dates may be wrong, so both the last and the newest samples stay.
        With `is_reading`, an older export may still follow in the file.
        """
        samples = self._parser.merge_batches()
        if len(samples) <= _MINIMUM_KEPT_ROW_COUNT:
            return
        times = np.sort(samples["time"])
        if (usual_step := np.sort(np.diff(times))[len(times) // 2]) > 0:
            # The grid can be coarser than the samples.
            interval = max(usual_step, self._telemetry.interval_seconds, self.known_interval or 0)
            seconds = min(FOLLOWED_SECONDS, self._row_limit * interval)
            usual_count = int(seconds / usual_step) + 1
            kept_count = min(max(usual_count, _MINIMUM_KEPT_ROW_COUNT), len(times))
            is_kept = samples["time"] >= min(times[-kept_count], times[-1] - seconds)
            is_kept |= np.abs(samples["time"] - self._telemetry.end_time) <= seconds
            is_kept[-kept_count:] = True
            if is_reading or np.diff(samples["time"][is_kept]).min() < 0:
                gap_seconds = _MINIMUM_EXPORT_GAP_ROW_COUNT * usual_step if is_reading else math.inf
                is_kept |= _find_export_boundaries(samples["time"], gap_seconds)
            self._parser.batches = [samples.compress(is_kept)]


def _count_observed_rows(telemetry: Telemetry) -> int:
    return int(np.count_nonzero(np.isfinite(telemetry.values).any(axis=1)))


def _find_export_boundaries(times: NDArray[np.float64], gap_seconds: float) -> NDArray[np.bool_]:
    """Mark the first and last of each increasing run of `times`, and their neighbors in time.

    They show that concatenated exports continue each other, and so do not have wrong dates.
    The two sides of a gap above `gap_seconds` are marked too, because a later export may fill it.
    """
    if is_newest_first(times):
        return np.zeros(len(times), bool)
    steps = np.diff(times, prepend=np.inf)
    is_start: NDArray[np.bool_] = steps < 0
    is_end = np.roll(is_start, -1)
    follows_gap = steps > gap_seconds
    is_boundary = is_start | is_end | follows_gap | np.roll(follows_gap, -1)
    order = np.argsort(times, kind="stable")
    is_boundary[order[:-1]] |= is_start[order[1:]]
    is_boundary[order[1:]] |= is_end[order[:-1]]
    return is_boundary

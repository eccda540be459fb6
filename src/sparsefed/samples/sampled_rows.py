"""Turns typed samples into rows.

Theory of operation. Boot and uptime order the samples, and one that is not later than its
predecessor is skipped, so a source may repeat itself. A sample's time is its uptime plus an offset.
The offset follows the wall clock once that is plausible, and again at each step. Until then, a
boot continues after the previous one's last sample.

Rows start at multiples of the interval. The newest row is open until a sample lies beyond it, or
until the next sample, at the pace of the last ones, would. It then enters the log, and never
changes: a further sample of its period counts toward the next row.
"""

import math
import zlib
from dataclasses import dataclass

import numpy as np

from sparsefed.errors import InputError
from sparsefed.samples.averaging import AveragerState, RowAverager, SampleBatch
from sparsefed.samples.row_log import Doubles, RowLog
from sparsefed.samples.row_source import RowSource
from sparsefed.samples.sample import Sample, SampleSource, Schema
from sparsefed.telemetry.faults import FileFault

EARLIEST_PLAUSIBLE_TIME = 946_684_800  # The year 2000. An unset clock starts in 1970.

_STEP_TOLERANCE_SECONDS = 2.0  # Whole-second timestamps differ from the uptime by up to 1 s.
_JITTER_SHARE = 0.02
_SINGLE_SAMPLE_SHARE = 0.9  # A longer gap means one sample for each row.
_STORED_BOOT_COUNT = 64


@dataclass(slots=True)
class _State:
    boot_checksums: tuple[int, ...] = ()
    """Of the newest boot IDs, with the current one last."""
    uptime_seconds: float = 0.0
    offset_seconds: float = 0.0
    gaps: tuple[float, ...] = ()
    """The seconds between the newest samples."""
    row_time: float | None = None
    is_row_open: bool = False
    position: bytes = b""
    averager: AveragerState = AveragerState()  # noqa: RUF009


class SampledRows(RowSource):
    def __init__(self, source: SampleSource, schema: Schema, log: RowLog) -> None:
        source.check_columns(schema.columns)
        super().__init__(source.name, log, (type(source).__name__, schema))
        state = self._load_state(_State)
        self._source, self._state = source, state or _State()
        self._averager = RowAverager(log.is_counter, self._state.averager)
        self._column_names: set[str] = set()
        self._has_target = bool(log.list_rows()[1].any())
        times = log.list_times()
        self._newest_time = float(times[-1]) if len(times) else None
        self._is_merging = state is None and len(times) > 0 and source.has_past
        self.interval_seconds, self.has_rows = schema.interval_seconds, len(times) > 0
        self.has_past = source.has_past
        source.seek(self._state.position)

    def pop_present_load(self) -> float:
        load, self._averager.newest_target = self._averager.newest_target, math.nan
        return load * self.interval_seconds if self.log.is_counter[0] else load

    def check_columns(self, columns: tuple[str, ...]) -> None:
        self._source.check_columns(columns)
        if self._column_names and columns[0] not in self._column_names:
            names = ", ".join(sorted(self._column_names))
            raise InputError(f"{self.name} has no value in the column {columns[0]!r}, only {names}")

    def read_rows(self) -> bool:
        samples, state = self._source.read_samples(), self._state
        self.faults = dict(self._source.faults)
        times, interval = [state.row_time or 0.0], self.interval_seconds
        accepted: list[Sample] = []
        was_open, flags = state.is_row_open, []
        for sample in samples:
            boot_checksum = zlib.crc32(sample.boot_id.encode(errors="backslashreplace"))
            if is_new_boot := boot_checksum not in state.boot_checksums:
                state.boot_checksums = (*state.boot_checksums, boot_checksum)[-_STORED_BOOT_COUNT:]
                if not accepted:  # No sample of this boot had a forecast before the power loss.
                    self.log.recovered_seconds = 0
            elif boot_checksum != state.boot_checksums[-1]:
                continue
            elif sample.uptime_seconds <= state.uptime_seconds:
                if sample.timestamp > state.uptime_seconds + state.offset_seconds + interval:
                    message = "uptime_seconds has decreased; boot_id must change at each boot"
                    self.faults[FileFault.INVALID_ROWS] = message
                continue
            if starts_row := self._assign_row(sample, is_new_boot):
                times.append(state.row_time or 0.0)
            accepted.append(sample)
            flags.append((starts_row, is_new_boot))
        if accepted:
            self._column_names = set(accepted[-1].values)
            values = [[x.values.get(name, math.nan) for name in self.log.columns] for x in accepted]
            uptimes = np.array([sample.uptime_seconds for sample in accepted])
            batch = SampleBatch(uptimes, np.array(values, np.float64), *np.array(flags).T)
            means = self._averager.add_samples(batch, interval, _subtract_counters)
            finished = slice(int(not was_open), len(times) - state.is_row_open)
            self._has_target = self._has_target or any(
                self.log.columns[0] in sample.values for sample in accepted
            )
            if times[finished]:
                self._report_missing_target()
                append = self.log.merge_rows if self._is_merging else self.log.append_rows
                append(np.array(times[finished]), means[finished], interval)
                self.has_rows = True
        if samples:
            state.position, state.averager = self._source.get_position(), self._averager.get_state()
            self._store_state(state)
        else:
            self.log.recovered_seconds, self._is_merging = 0, False
        return bool(samples)

    def _report_missing_target(self) -> None:
        """A source that has never had the target probably has another name for it."""
        if not self._has_target and self._column_names:
            names = ", ".join(sorted(self._column_names))
            message = f"no sample has the target {self.log.columns[0]!r}, only {names:.200}"
            self.faults.setdefault(FileFault.INVALID_ROWS, message)

    def _assign_row(self, sample: Sample, is_new_boot: bool) -> bool:
        """Make the row of `sample` the newest one. Return whether `sample` starts it."""
        state, interval = self._state, self.interval_seconds
        if not is_new_boot:
            state.gaps = (*state.gaps, sample.uptime_seconds - state.uptime_seconds)[-2:]
        step_seconds = self._update_offset(sample, is_new_boot)
        gap = min(state.gaps, default=0.0)
        if gap > _SINGLE_SAMPLE_SHARE * interval:
            gap = interval
        time = sample.uptime_seconds + state.offset_seconds + max(_JITTER_SHARE * gap, 1e-3)
        row_time, previous_time = time // interval * interval, state.row_time
        starts_row = True
        if step_seconds <= -interval / 2:
            message = f"the clock was set back by {-step_seconds:g} s; later rows have its dates"
            self.faults[FileFault.WRONG_DATES] = message
        elif previous_time is not None:
            row_time = max(row_time, previous_time + interval * (not state.is_row_open))
            starts_row = row_time != previous_time
        state.row_time, state.is_row_open = row_time, time + gap < row_time + interval
        return starts_row

    def _update_offset(self, sample: Sample, is_new_boot: bool) -> float:
        """Return the seconds by which the clock of the rows steps, at least."""
        state, offset = self._state, sample.timestamp - sample.uptime_seconds
        last_time = state.uptime_seconds + state.offset_seconds
        if state.row_time is None:
            last_time = -math.inf if self._newest_time is None else self._newest_time
        is_plausible, step_seconds = sample.timestamp >= EARLIEST_PLAUSIBLE_TIME, 0.0
        if is_new_boot:
            # The boot began no earlier than the last sample.
            state.offset_seconds = offset if is_plausible else max(offset, last_time)
            if state.row_time is not None:
                step_seconds = sample.uptime_seconds + state.offset_seconds - last_time
        elif is_plausible and abs(offset - state.offset_seconds) > _STEP_TOLERANCE_SECONDS:
            step_seconds, state.offset_seconds = offset - state.offset_seconds, offset
        state.uptime_seconds = sample.uptime_seconds
        return step_seconds


def _subtract_counters(_times: Doubles, counter: Doubles, _all_counters: Doubles) -> Doubles:
    """Every decrease is a reset, so no row has the false rate of a wrap."""
    increases = np.diff(counter)
    return np.where(increases >= 0, increases, np.nan)

"""Turns typed samples into rows.

Theory of operation. Boot and uptime order the samples, and one that is not later than its
predecessor is skipped, so a source may repeat itself. A sample's time is its uptime plus an offset.
The offset follows the wall clock once that is plausible, and again at each step. Until then, a
boot continues after the previous one's last sample.

With another schema, a source with a past is read again for the new columns. A sample whose first
date cannot be derived again is skipped then, so that it never becomes a new row.

Rows start at multiples of the interval. The newest row is open until a sample lies beyond it, or
until the next sample, at the pace of the last ones, would. It then enters the log, and never
changes: a further sample of its period counts toward the next row.

A row is a mean over time, so a sample's weight is the time since its predecessor. If the target is
a rate, the sample belongs to the middle of that time, and after a pause to each row in it.
"""

import math
import zlib
from dataclasses import dataclass
from itertools import compress, pairwise
from typing import NamedTuple

import numpy as np

from sparsefed.device.host import Host
from sparsefed.errors import InputError
from sparsefed.protocol.binary import decode_record
from sparsefed.samples.averaging import (
    MAXIMUM_GAP_INTERVAL_COUNT,
    AveragerState,
    RowAverager,
    SampleBatch,
)
from sparsefed.samples.row_log import Doubles, RowLog
from sparsefed.samples.row_source import RowSource
from sparsefed.samples.sample import Sample, SampleSource, Schema
from sparsefed.samples.sample_checks import SampleChecks
from sparsefed.telemetry.faults import FileFault

EARLIEST_PLAUSIBLE_TIME = 946_684_800  # The year 2000. An unset clock starts in 1970.

_STEP_TOLERANCE_SECONDS = 2.0  # Whole-second timestamps differ from the uptime by up to 1 s.
_JITTER_SHARE = 0.02
_SINGLE_SAMPLE_SHARE = 0.9  # A longer gap means one sample for each row.
_STORED_BOOT_COUNT = 64
_MISSING_ROW_COUNT = 3
_RECENT_SAMPLE_COUNT = 256
_PAUSE_GAP_COUNT = 1.5
_MAXIMUM_PAUSE_INTERVAL_COUNT = 12  # More equal rows would teach the model a constant load.


@dataclass(frozen=True, slots=True)
class _LastSample:
    """The fields of `_State` with the same names."""

    boot_checksums: tuple[int, ...] = ()
    uptime_seconds: float = 0.0
    offset_seconds: float = 0.0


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
    merge_end_time: float | None = None
    """While the source is read again, the date of the newest row that was stored before."""
    previous_sample: _LastSample | None = None
    """The last one that was read with the previous schema, until this state has caught up."""


class _Piece(NamedTuple):
    """The part of a sample that belongs to one row."""

    row_time: float
    starts_row: bool
    seconds: float
    share: float = 1.0
    remaining_seconds: float = 0.0
    """From its end to the sample."""


class SampledRows(RowSource):
    def __init__(
        self, source: SampleSource, schema: Schema, log: RowLog, host: Host | None = None
    ) -> None:
        source.check_columns(schema.columns)
        super().__init__(source.name, log, (type(source).__name__, schema), host or Host())
        state, (all_times, has_target) = self._load_state(_State), log.list_rows()
        if state is None:
            end_time = float(all_times[-1]) if len(all_times) and source.has_past else None
            state = _State(merge_end_time=end_time, previous_sample=self._load_previous_sample())
        self._source, self._state = source, state
        self._averager = RowAverager(log.is_counter, self._state.averager)
        counter_columns = list(compress(log.columns, log.is_counter))
        self._checks = SampleChecks(log.columns, counter_columns, schema.interval_seconds)
        self._column_ages: dict[str, int] = {}  # The samples since each recent column's value.
        self._has_target = bool(has_target.any())
        self._missing_row_count = 0  # Finished since the last sample with a value of the target.
        times = log.list_times()
        self._newest_time = float(times[-1]) if len(times) else None
        self.interval_seconds, self.has_rows = schema.interval_seconds, len(times) > 0
        self.has_past = source.has_past
        source.seek(self._state.position)

    def check_columns(self, columns: tuple[str, ...]) -> None:
        self._source.check_columns(columns)
        if columns[0] == self.log.columns[0]:
            return
        names = self._column_ages.keys() | _find_column_ages(self._source.read_newest_samples())
        if columns[0] not in names and (names or self._has_target):
            others = f"only in {', '.join(sorted(names)):.200}" if names else "nor in any other yet"
            raise InputError(
                f"{self.name} has no recent value in the column {columns[0]!r}, {others}"
            )

    def has_lagging_copy(self) -> bool:
        return self._source.has_lagging_copy()

    def read_rows(self) -> bool:
        samples, state = self._source.read_samples(), self._state
        self.faults = dict(self._source.faults)
        accepted: list[Sample] = []
        gaps: list[float] = []
        pieces: list[list[_Piece]] = []
        open_row_time = state.row_time if state.is_row_open else None
        for sample in samples:
            if (gap := self._accept_sample(sample)) is None:
                continue
            if math.isnan(gap) and not accepted:
                # No sample of this boot had a forecast before the power loss.
                self.log.recovered_seconds = 0
            elif not (math.isnan(gap) or state.gaps):  # The very first sample had no weight yet.
                if pieces:
                    pieces[-1] = [pieces[-1][0]._replace(seconds=gap)]
                else:
                    self._averager.scale_weights(gap)
            accepted.append(sample)
            gaps.append(gap)
            pieces.append(self._assign_rows(sample, gap))
        if accepted:
            self._add_samples(accepted, np.array(gaps), pieces, open_row_time)
        if samples:
            state.position, state.averager = self._source.get_position(), self._averager.get_state()
            self._store_state(state)
        else:
            self.log.recovered_seconds, state.merge_end_time = 0, None
            if state.row_time is not None:
                state.previous_sample = None
            self.clock.record_empty_read()
        return bool(samples)

    def _load_previous_sample(self) -> _LastSample | None:
        if self._previous_state is None:
            return None
        state = decode_record(_State, self._previous_state)
        if state.previous_sample and (state.merge_end_time is not None or state.row_time is None):
            return state.previous_sample
        return _LastSample(state.boot_checksums, state.uptime_seconds, state.offset_seconds)

    def _is_undatable_repeat(self, sample: Sample, boot_checksum: int) -> bool:
        """Return whether `sample` may have had its row, and would now follow the newest one."""
        last = self._state.previous_sample or _LastSample()
        is_known_boot = boot_checksum in last.boot_checksums
        is_last_boot = boot_checksum in last.boot_checksums[-1:]
        if sample.timestamp < EARLIEST_PLAUSIBLE_TIME:
            has_all_boots = 0 < len(last.boot_checksums) < _STORED_BOOT_COUNT
            is_new_boot = has_all_boots and not is_known_boot
            return self._state.row_time is None and not (is_last_boot or is_new_boot)
        is_repeat = sample.uptime_seconds <= last.uptime_seconds if is_last_boot else is_known_boot
        offset = sample.timestamp - sample.uptime_seconds
        if not is_repeat or abs(offset - last.offset_seconds) <= _STEP_TOLERANCE_SECONDS:
            return False
        # The clock has been set back since if the sample is dated after the newest row.
        last_time = last.uptime_seconds + last.offset_seconds
        end_time = min(last_time, self._state.merge_end_time or last_time)
        return sample.timestamp > end_time + (1 - _JITTER_SHARE) * self.interval_seconds

    def _accept_sample(self, sample: Sample) -> float | None:
        """Return the seconds since the previous sample, NaN in a new boot, or None to skip it."""
        state, gap = self._state, sample.uptime_seconds - self._state.uptime_seconds
        boot_checksum = zlib.crc32(sample.boot_id.encode(errors="backslashreplace"))
        if state.merge_end_time is not None and self._is_undatable_repeat(sample, boot_checksum):
            return None
        if boot_checksum not in state.boot_checksums:
            state.boot_checksums = (*state.boot_checksums, boot_checksum)[-_STORED_BOOT_COUNT:]
            gap = math.nan
        elif boot_checksum != state.boot_checksums[-1]:
            self._report_fault(self._checks.check_skipped_sample(sample))
            return None
        elif gap <= 0:
            last_time = state.uptime_seconds + state.offset_seconds
            if sample.timestamp > last_time + self.interval_seconds:
                self._report_fault(
                    f"line {sample.line_number} is skipped, because its uptime_seconds has "
                    "decreased; boot_id must change at each boot"
                )
            self._report_fault(self._checks.check_skipped_sample(sample))
            return None
        self._report_fault(self._checks.check_accepted_sample(sample))
        return gap

    def _add_samples(
        self,
        samples: list[Sample],
        gaps: Doubles,
        sample_pieces: list[list[_Piece]],
        open_row_time: float | None,
    ) -> None:
        state, log, interval = self._state, self.log, self.interval_seconds
        ages = {name: age + len(samples) for name, age in self._column_ages.items()}
        ages |= _find_column_ages(samples)
        # `check_columns` can run on another thread, so the dictionary is never changed.
        self._column_ages = {name: age for name, age in ages.items() if age < _RECENT_SAMPLE_COUNT}
        self._has_target = self._has_target or log.columns[0] in ages
        values = np.array([[x.values.get(name, math.nan) for name in log.columns] for x in samples])
        uptimes, timestamps = np.array([(x.uptime_seconds, x.timestamp) for x in samples], "f8").T
        batch = SampleBatch(uptimes, values.astype(np.float64), np.isnan(gaps))
        values, weights = self._averager.compute_rates(batch, interval)
        previous_time = self.clock.state.sample_time
        times = self.clock.date_samples(gaps, timestamps, self._source.write_time)
        self._add_loads(times, values[:, 0], interval)

        indices = np.array([index for index, pieces in enumerate(sample_pieces) for _ in pieces])
        table = np.array([piece for pieces in sample_pieces for piece in pieces])
        row_dates, starts_row, seconds, shares, remaining_seconds = table.T
        weights = np.where(log.is_counter, weights[indices] * shares[:, None], seconds[:, None])
        means = self._averager.add_samples(values[indices], weights, starts_row > 0)
        row_dates = np.append(open_row_time or 0.0, row_dates[starts_row > 0])
        row_times = np.append(previous_time, times[indices] - remaining_seconds)
        row_times = row_times[np.append(starts_row > 0, True)]
        finished = slice(int(open_row_time is None), len(row_dates) - state.is_row_open)
        self._missing_row_count += len(row_dates[finished])
        if not np.isnan(batch.values[:, 0]).all():
            self._missing_row_count = 0
        if len(row_dates[finished]):
            self._report_missing_target(samples[-1])
            self._store_rows(row_dates[finished], means[finished])
            self._add_row_times(row_times[finished])

    def _store_rows(self, dates: Doubles, means: Doubles) -> None:
        log, end_time, self.has_rows = self.log, self._state.merge_end_time, True
        if end_time is None:
            log.append_rows(dates, means, self.interval_seconds)
        else:  # A row whose columns are all retired is stored again, but has had its forecast.
            earlier_count = log.pending_count
            log.merge_rows(dates, means, self.interval_seconds)
            log.pending_count = earlier_count + min(
                log.pending_count, int((dates > end_time).sum())
            )

    def _report_fault(self, message: str | None) -> None:
        if message:
            self.faults.setdefault(FileFault.INVALID_ROWS, message)

    def _report_missing_target(self, sample: Sample) -> None:
        """The source probably has another name for the target, or cannot measure it."""
        if self._missing_row_count >= (_MISSING_ROW_COUNT if self._has_target else 1):
            names = ", ".join(
                sorted(x for x, value in sample.values.items() if math.isfinite(value))
            )
            prefix = f"line {sample.line_number}: " if sample.line_number else ""
            self._report_fault(
                f"{prefix}no sample has the target {self.log.columns[0]!r}, "
                f"only {names or 'missing values':.200}"
            )

    def _assign_rows(self, sample: Sample, gap: float) -> list[_Piece]:
        """Make the last row of `sample` the newest one. `gap` is from `_accept_sample`."""
        state, interval = self._state, self.interval_seconds
        if not math.isnan(gap):
            state.gaps = (*state.gaps, gap)[-2:]
        step_seconds = self._update_offset(sample, math.isnan(gap))
        if is_set_back := step_seconds <= -interval / 2:
            message = f"the clock was set back by {-step_seconds:g} s; later rows have its dates"
            self.faults[FileFault.WRONG_DATES] = message
        period = min(state.gaps, default=0.0)
        if period > _SINGLE_SAMPLE_SHARE * interval:
            period = interval
        time = sample.uptime_seconds + state.offset_seconds + max(_JITTER_SHARE * period, 1e-3)
        if not (self._source.has_rates or self.log.is_counter[0]):
            row_time, starts_row = self._assign_row(time, time + period, is_set_back)
            # The time before its row says nothing about a gauge.
            seconds = float(np.fmin(gap, max(time - row_time, period))) if period else 1.0
            return [_Piece(row_time, starts_row, gap if not starts_row and gap > 0 else seconds)]
        maximum_gap = interval * (
            _MAXIMUM_PAUSE_INTERVAL_COUNT if self._source.has_rates else MAXIMUM_GAP_INTERVAL_COUNT
        )
        if not gap < maximum_gap or math.isnan(sample.values.get(self.log.columns[0], math.nan)):
            gap = max(period, 4e-3)
        if gap <= _PAUSE_GAP_COUNT * period or not period:
            return [_Piece(*self._assign_row(time - gap / 2, time + period / 2, is_set_back), gap)]
        end = sample.uptime_seconds + state.offset_seconds
        first_bound = ((end - gap) // interval + 1) * interval
        bounds = [end - gap, *np.arange(first_bound, end, interval).tolist(), end]
        pieces: list[_Piece] = []
        for start, stop in pairwise(bounds):
            next_time = stop if stop < end else time + period / 2
            row = self._assign_row((start + stop) / 2, next_time, is_set_back and not pieces)
            pieces.append(_Piece(*row, stop - start, (stop - start) / gap, end - stop))
        return pieces

    def _assign_row(self, time: float, next_time: float, is_set_back: bool) -> tuple[float, bool]:
        """Make the row of `time` the newest one. Return its date, and whether it starts here."""
        state, interval = self._state, self.interval_seconds
        row_time, previous_time, starts_row = time // interval * interval, state.row_time, True
        if previous_time is not None and not is_set_back:
            row_time = max(row_time, previous_time + interval * (not state.is_row_open))
            starts_row = row_time != previous_time
        state.row_time, state.is_row_open = row_time, next_time < row_time + interval
        return row_time, starts_row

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
            last = state.previous_sample or _LastSample()
            is_same_boot = last.boot_checksums[-1:] == state.boot_checksums[-1:]
            if is_same_boot and state.row_time is None and not is_plausible:
                state.offset_seconds = last.offset_seconds
            if state.row_time is not None:
                step_seconds = sample.uptime_seconds + state.offset_seconds - last_time
        elif is_plausible and abs(offset - state.offset_seconds) > _STEP_TOLERANCE_SECONDS:
            step_seconds, state.offset_seconds = offset - state.offset_seconds, offset
        state.uptime_seconds = sample.uptime_seconds
        return step_seconds


def _find_column_ages(samples: list[Sample]) -> dict[str, int]:
    """Return how many of `samples` follow the last finite value of each column."""
    return {
        name: len(samples) - number
        for number, sample in enumerate(samples, 1)
        for name, value in sample.values.items()
        if math.isfinite(value)
    }

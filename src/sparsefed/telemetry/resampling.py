"""Puts a file's samples on a regular time grid, and reports what is wrong with them as a whole."""

import math
from functools import partial

import numpy as np
from numpy.typing import NDArray

from sparsefed.telemetry import chronology, counters, time_grid
from sparsefed.telemetry.faults import Diagnostics, FileFault
from sparsefed.telemetry.file_versions import (
    JOINED_FILE_INDEX,
    compute_known_time,
    join_replaced_files,
)
from sparsefed.telemetry.measurements import Telemetry, format_timestamp
from sparsefed.telemetry.read_options import load_time_zone
from sparsefed.telemetry.sample_parser import SampleParser, Samples
from sparsefed.telemetry.tables import find_column
from sparsefed.units import SECONDS_PER_DAY, SECONDS_PER_HOUR

MAXIMUM_VALUE_COUNT = 50_000_000  # Of a file and of its grid.

_MAXIMUM_ROWS_PER_SAMPLE = 100
_ALWAYS_ACCEPTED_ROW_COUNT = 100_000
_MINIMUM_CONFIRMING_ROW_COUNT = 12
_MAXIMUM_IDLE_SECONDS = 4 * SECONDS_PER_DAY  # A long weekend.
_IDLE_GAP_RANK = 6  # The few longer gaps of an idle period can have missing rows.
_PASS_TOLERANCE_SECONDS = 900
_MAXIMUM_KEPT_COPY_COUNT = 500  # A few equal rows can be the start of a second series.


class TelemetryFile(Diagnostics):
    """The lines that `parser` has seen, as telemetry that is limited to its most recent rows.

    `known_interval` and `known_time` describe earlier rows: their interval, which applies until the
    file confirms its own, and the newest timestamp. `expected_time` is an estimate of the last
    file's newest timestamp, which only selects the pass of a repeated hour.
    """

    def __init__(
        self,
        parser: SampleParser,
        limit_seconds: float = math.inf,
        row_limit: float = math.inf,
        known_interval: float | None = None,
        known_time: float = -math.inf,
        expected_time: float = math.nan,
    ) -> None:
        super().__init__(dict(parser.diagnostics.faults), set(parser.diagnostics.notes))
        self.header, self._columns, self._options = parser.header, parser.columns, parser.options
        interval, no_values = self._options.interval_seconds, np.empty((0, len(parser.columns)))
        self.telemetry = Telemetry(0, interval or 1, parser.columns, no_values.astype(np.float32))
        self.row_count = self.repeated_row_count = 0
        self.misdated_note: str | None = None
        self._misdated_interval: float | None = None
        self._repeated_times: NDArray[np.float64] = np.empty(0)
        self.new_times: NDArray[np.float64] = np.empty(0)
        """The timestamps of the rows that a sample with `is_new` has created or completed."""
        self.last_written_time = -math.inf
        if not parser.batches:
            return
        # An earlier row can have moved to its grid by half an interval.
        tolerance = (interval or known_interval or 0) / 2
        known_time, self._latest_known_time = known_time - tolerance, known_time + tolerance
        self._expected_time = expected_time
        self._last_file_index = parser.batches[-1]["file_index"][-1]
        self._known_interval = known_interval
        ordered = self._order_rows(parser, self._select_series(parser, known_time), limit_seconds)
        all_samples = self._drop_isolated_rows(ordered)
        samples = _select_last_seconds(all_samples, limit_seconds)
        self.row_count = len(samples)
        known_interval = known_interval or self._misdated_interval
        if interval or known_interval or len(all_samples) > 1:
            reference = samples if len(samples) > 1 else all_samples
            interval = interval or self._estimate_interval(reference, known_interval)
            samples = _select_last_seconds(samples, interval * (row_limit - 1))
            is_usable = not _describe_oversized_grid(samples, interval)
            # A device can continue with its recent rows, but reports what the reader refuses.
            for rows in (all_samples, samples):
                if message := _describe_oversized_grid(rows, interval):
                    kind = FileFault.WRONG_DATES if is_usable else FileFault.AMBIGUOUS
                    self.report_fault(message, kind)
            if is_usable:
                self.telemetry = self._build_telemetry(samples, interval)

    def _select_series(self, parser: SampleParser, known_time: float) -> Samples:
        """Return the samples of one series, in the order of their measurement."""
        resolve_times = partial(self._resolve_times, parser, known_time)
        self._direction = join_replaced_files(parser, resolve_times)
        samples = self._orient_last_file(parser.batches[0])
        # Labels in different passes of a repeated hour are not concurrent.
        times = samples["time"]
        if parser.timestamps.has_local_times and samples["labels"].any():
            count = _count_joined_rows(samples)
            times = np.concatenate([times[:count], resolve_times(samples[count:], samples[:count])])
        has_history = math.isfinite(known_time)
        if series := parser.labels.find_first_series(times, samples["labels"], has_history):
            self.report_fault(
                "the file holds several series for the same period; split it, or select one with "
                f"row_filter, such as {','.join(series)[:200]!r}. If that column is the state "
                "of a single series, list it in state_columns",
                FileFault.AMBIGUOUS,
            )
            samples = samples.compress(next(iter(series.values())))
        if parser.timestamps.has_local_times:
            zone = self._options.time_zone
            self.notes.add(f"Timestamps without an offset are in {zone} (time_zone).")
            if zone != "UTC":
                samples, count = samples.copy(), _count_joined_rows(samples)
                samples["time"][count:] = resolve_times(samples[count:], samples[:count])
                if chronology.is_within_first_pass(samples["time"], load_time_zone(zone)):
                    self.notes.add(
                        "All rows are in the hour that the end of daylight saving time repeats, "
                        "and are read as its first pass. For the second, write UTC offsets."
                    )
        return samples

    def _resolve_times(
        self, parser: SampleParser, known_time: float, file: Samples, joined: Samples
    ) -> NDArray[np.float64]:
        times: NDArray[np.float64] = file["time"].copy()
        if parser.timestamps.has_local_times and (zone := self._options.time_zone) != "UTC":
            known_time = max(known_time, compute_known_time(file, joined))
            if len(file) and file["file_index"][0] == self._last_file_index:
                known_time = self._apply_expected_time(known_time, times)
            chronology.resolve_repeated_hour(times, load_time_zone(zone), known_time)
        return times

    def _apply_expected_time(self, known_time: float, times: NDArray[np.float64]) -> float:
        """Return the time that a file must reach, given its `times` in the first pass."""
        offset = self._expected_time - times[-1]
        if abs(offset) <= _PASS_TOLERANCE_SECONDS:
            return -math.inf
        is_second_pass = abs(offset - SECONDS_PER_HOUR) <= _PASS_TOLERANCE_SECONDS
        # An export can repeat known rows an hour later.
        is_new = times[0] > self._latest_known_time
        return self._expected_time if is_second_pass and is_new else known_time

    def _orient_last_file(self, samples: Samples) -> Samples:
        """Convert between the order of measurement and the order in which the last file grows."""
        count = _count_joined_rows(samples)
        if count == 0 or self._direction == 1:
            return samples[:: self._direction]
        return np.concatenate([samples[:count], samples[count:][::-1]])

    def _order_rows(self, parser: SampleParser, samples: Samples, limit_seconds: float) -> Samples:
        """Sort `samples`, without misdated rows. Of rows with the same time, the last counts."""
        if (has_target := ~np.isnan(samples["values"][:, 0])).any():
            self.last_written_time = float(samples["time"][-1 - has_target[::-1].argmax()])
        if not (is_sorted := (np.diff(samples["time"]) > 0).all()):
            is_only_series = len(samples) == sum(map(len, parser.batches))
            samples = self._drop_repeated_rows(samples)
            if is_only_series and self.repeated_row_count > _MAXIMUM_KEPT_COPY_COUNT:
                # A follower reads all rows again whenever its file is replaced.
                parser.batches = [self._orient_last_file(samples)]
        is_misdated = chronology.find_misdated_rows(
            samples["time"], self._options.interval_seconds, self._known_interval
        )
        if count := is_misdated.sum():
            later_count = is_misdated[::-1].argmax()
            cause = (
                f"{count:,} of the rows, from {_describe_row(samples, is_misdated.argmax())} on, "
                f"have dates that contradict the later {_describe_row(samples, -later_count)}"
            )
            if count <= max(2, len(samples) / 4):
                self.misdated_note = f"{cause}, and are ignored."
                self.notes.add(self.misdated_note)
            else:
                message = f"{cause}; remove either those or the later rows, or sort the file"
                self.report_fault(message, FileFault.WRONG_DATES)
                if count == len(samples) - 1:  # The remaining row shows no interval.
                    self._misdated_interval = _estimate_unordered_interval(samples["time"][:-1])
            if later_count > max(count, _MINIMUM_CONFIRMING_ROW_COUNT):
                # A row dated ahead must not return on its date. A distant one may be the history.
                is_distant = np.abs(samples["time"] - samples["time"][-1]) > limit_seconds
                kept_samples = _remove_rows(samples, is_misdated & ~is_distant)
                parser.batches = [self._orient_last_file(kept_samples)]
            samples = _remove_rows(samples, is_misdated)
        if is_sorted:
            return samples
        order = np.argsort(samples["time"], kind="stable")
        is_last = np.diff(samples["time"][order], append=np.inf) > 0
        self._repeated_times = samples["time"][order[~is_last]]
        return samples.take(order[is_last])

    def _drop_isolated_rows(self, samples: Samples) -> Samples:
        times = samples["time"]
        if count := int(times.searchsorted(chronology.find_first_continued_time(times))):
            self.notes.add(
                f"{count:,} of the rows, from {_describe_row(samples, 0)} on, lie long before "
                f"{_describe_row(samples, count)} and the rest, and are ignored."
            )
        gaps = np.diff(times[count:])
        if len(gaps) > 2 and gaps.max() > max(SECONDS_PER_DAY, gaps.sum() / 2):
            row = count + gaps.argmax()
            self.notes.add(
                f"The gap from {_describe_row(samples, row)} to {_describe_row(samples, row + 1)} "
                "is read as an outage. If a clock was wrong, remove its rows."
            )
        return samples[count:]

    def _drop_repeated_rows(self, samples: Samples) -> Samples:
        """Drop each copy of an earlier row, and report different values for one time."""
        order = np.argsort(samples["time"], kind="stable")
        positions = np.flatnonzero(np.diff(samples["time"][order]) == 0)
        earlier, later, values = order[positions], order[positions + 1], samples["values"]
        is_equal = np.column_stack(  # By column, to limit the size of the temporary arrays.
            [
                np.isclose(column[earlier], column[later], 0, 0, equal_nan=True)
                for column in values.T
            ]
        )
        # Each boot can repeat the firmware's date. Those rows are ignored, whatever their values.
        first_time = chronology.find_first_continued_time(samples["time"])
        is_equal[samples["time"][later] < first_time] = True
        is_copy = is_equal.all(axis=1)
        self.repeated_row_count = int(is_copy.sum())
        if not is_copy.all():
            pair, column = np.argwhere(~is_equal)[0]
            first, second = samples[earlier[pair]], samples[later[pair]]
            message = (
                f"lines {first['line_number']} and {second['line_number']} have the same timestamp "
                f"{format_timestamp(first['time'])}, but {self._columns[column]} is "
                f"{first['values'][column]:g} and {second['values'][column]:g} (duplicates: "
                f"{np.sum(~is_copy):,}); remove the duplicates or correct their timestamps"
            )
            if np.sum(samples["time"] == first["time"]) == 2 and self._options.time_zone == "UTC":
                message += ", or set time_zone if the end of daylight saving time repeats them"
            # A clock that steps back repeats a period, not the timestamp of the previous line.
            is_clock = np.sum((later - earlier == 1) & ~is_copy) <= max(2, 0.4 * len(samples))
            self.report_fault(message, FileFault.WRONG_DATES if is_clock else FileFault.AMBIGUOUS)
            # A run with another value may be a new measurement, so its equal rows stay. It may
            # also be a revised export, so only the file's last row is new for that reason.
            is_known = is_copy & (later < len(samples) - 1)
            samples["is_new"][later[is_known]] &= samples["is_new"][earlier[is_known]]
            runs = np.cumsum(np.diff(samples["time"], prepend=-np.inf) < 0)
            is_same_run = runs[later] == runs[earlier]
            is_copy &= is_same_run | ~np.isin(runs[later], runs[later[~is_copy & ~is_same_run]])
        return np.delete(samples, later[is_copy])

    def _estimate_interval(self, all_samples: Samples, known_interval: float | None) -> float:
        samples = _select_reference_samples(all_samples)
        times = samples["time"]
        interval = time_grid.estimate_interval(times) if len(times) > 1 else 0.0
        if known_interval and not time_grid.is_confirmed(times, interval):
            return known_interval
        if runs := time_grid.find_longer_intervals(times, interval):
            first, last = runs[-1]
            other_interval = time_grid.estimate_interval(times[first : last + 1])
            note = (
                f"From {_describe_row(samples, first)} to {_describe_row(samples, last)} the "
                f"interval is {other_interval:g} s instead of {interval:g} s."
            )
            # If an earlier run has ended, the device only logs less often while it is idle.
            has_idle_run = len(runs) > 1 or _repeats_idle_run(times, first, interval)
            is_lasting = not has_idle_run or times[last] - times[first] > _MAXIMUM_IDLE_SECONDS
            if is_lasting and last == len(times) - 1:
                times, interval = times[first:], other_interval
            self.notes.add(f"{note} All rows are read at {interval:g} s (interval_seconds).")
        elif change := time_grid.find_small_interval_change(times, interval):
            other_interval, first = change
            times, interval = times[first:], time_grid.estimate_interval(times[first:])
            self.notes.add(
                f"From {_describe_row(samples, first)} on, the interval is {interval:g} s instead "
                f"of {other_interval:g} s. All rows are read at {interval:g} s (interval_seconds)."
            )
        elif len(close_rows := np.flatnonzero(np.diff(times) < interval / 2) + 1):
            self.notes.add(
                f"{len(close_rows):,} of the rows, from {_describe_row(samples, close_rows[0])} "
                "on, follow another within half an interval. Rows that share a grid row are "
                "averaged. If they belong to another series, set row_filter."
            )
        if not time_grid.is_regular(times, interval):
            self.report_fault(
                f"the timestamps have no regular interval (the best fit is {interval:g} s); "
                "set interval_seconds to average the rows on a grid",
                FileFault.AMBIGUOUS,
            )
        return interval

    def _build_telemetry(self, samples: Samples, interval: float) -> Telemetry:
        """Move each of the sorted `samples` to the nearest grid row, and average them there."""
        columns, options = self._columns, self._options
        phase = time_grid.estimate_phase(_select_reference_samples(samples)["time"], interval)
        start_time, all_rows = time_grid.assign_rows(samples["time"], interval, phase)
        counter_indices = {find_column(columns, name) for name in options.counter_columns}
        gauge_indices = {find_column(columns, name) for name in options.gauge_columns}
        is_restart = np.zeros(len(samples), np.bool_)
        for index in filter(counter_indices.__contains__, range(len(columns))):
            is_restart |= counters.find_resets(samples["time"], samples["values"][:, index])
        grid = np.empty((all_rows[-1] + 1, len(columns)), np.float32)
        for index, column in enumerate(samples["values"].T):
            is_observed = ~np.isnan(column)
            rows, values, weights = all_rows[is_observed], column[is_observed], None
            if index in counter_indices:
                # An increase belongs to the time between its two samples, which can be uneven.
                times = samples["time"][is_observed]
                increases = counters.compute_increases(times, values, is_restart[is_observed])
                # A logger that drifts skips a grid row without missing a sample.
                is_adjacent = (np.diff(rows) <= 1) | (np.diff(times) < 1.5 * interval)
                is_slow = time_grid.mark_slow_gaps(times, interval)
                is_adjacent |= is_slow & ~counters.mark_ambiguous_gaps(times, values, increases)
                # Across a step of the clock, the increase includes that of the removed rows.
                is_adjacent &= np.diff(np.cumsum(~samples["has_predecessor"])[is_observed]) == 0
                doubled = counters.find_doubled_increases(times, increases, self._repeated_times)
                is_adjacent[doubled] = False
                is_known = ~np.isnan(increases) & is_adjacent
                rows, values = rows[1:][is_known], increases[is_known]
                weights = np.diff(times)[is_known].round(3) / interval
                is_observed[is_observed] = np.append(False, is_known)
            elif index not in gauge_indices and counters.resembles_counter(values):
                self._report_counter(columns[index], values)
            if not samples["has_same_clock"].all():
                is_kept = _mark_last_clock(rows, np.cumsum(~samples["has_same_clock"])[is_observed])
                rows, values = rows[is_kept], values[is_kept]
                weights = None if weights is None else weights[is_kept]
            totals = np.bincount(rows, weights, len(grid))
            grid[:, index] = np.bincount(rows, values, len(grid)) / np.where(totals, totals, np.nan)
        # Another column's late sample matters only while its row is among the newest.
        is_relevant = ~np.isnan(samples["values"][:, 0]) | (all_rows >= len(grid) - 2)
        self.new_times = start_time + interval * all_rows[samples["is_new"] & is_relevant]
        return Telemetry(start_time, interval, columns, grid)

    def _report_counter(self, name: str, values: NDArray[np.float64]) -> None:
        cause = f"{name} resembles a cumulative counter"
        if counters.counts_traffic(name, values):
            message = f"{cause}; list it in counter_columns if it is one, or else in gauge_columns"
            self.report_fault(message, FileFault.COUNTER)
        else:
            self.notes.add(f"The column {cause} but is read unchanged (counter_columns).")


def _repeats_idle_run(times: NDArray[np.float64], first: int, interval: float) -> bool:
    """Return whether `times[first:]` can be part of an idle period like one that has ended.

    A logger may slow down in several steps. Only its last step can outlast the earlier period.
    """
    if np.sum(np.diff(times) <= 1.5 * interval) * interval < SECONDS_PER_HOUR:
        return False  # Only a few events have `interval`, and no active period.
    final_interval = time_grid.estimate_interval(times[first:])
    for start, end in time_grid.find_slow_runs(times, interval):
        if end < first and (seconds := times[end] - times[start]) <= _MAXIMUM_IDLE_SECONDS:
            idle_interval = np.sort(np.diff(times[start : end + 1]))[-_IDLE_GAP_RANK]
            if times[-1] - times[first] <= seconds or final_interval >= 0.8 * idle_interval:
                return True
    return False


def _remove_rows(samples: Samples, is_removed: NDArray[np.bool_]) -> Samples:
    kept_samples = samples.compress(~is_removed)
    kept_samples["has_predecessor"] &= ~np.roll(is_removed, 1)[~is_removed]
    if len(rows := chronology.find_clock_steps(samples["time"], is_removed)):
        # An overlapping export starts with a copy, unlike the samples of another clock.
        is_copy = _mark_copies(kept_samples[rows], samples.compress(is_removed))
        kept_samples["has_same_clock"][rows[~is_copy]] = False
    return kept_samples


def _mark_copies(samples: Samples, others: Samples) -> NDArray[np.bool_]:
    """Return which `samples` have the values of the last of `others` with their time."""
    order = np.argsort(others["time"], kind="stable")
    matches = others[order[others["time"][order].searchsorted(samples["time"], "right") - 1]]
    is_equal = np.isclose(samples["values"], matches["values"], 0, 0, equal_nan=True).all(axis=1)
    return np.asarray(is_equal & (samples["time"] == matches["time"]))


def _mark_last_clock(rows: NDArray[np.intp], clock_indices: NDArray[np.intp]) -> NDArray[np.bool_]:
    """Return which samples have the clock of the last one in their grid row. `rows` is sorted."""
    return np.asarray(clock_indices == clock_indices[rows.searchsorted(rows, "right") - 1])


def _estimate_unordered_interval(times: NDArray[np.float64]) -> float | None:
    times = np.sort(times)
    times = times[np.diff(times, append=np.inf) > 0]
    return time_grid.estimate_interval(times) if len(times) > 1 else None


def _count_joined_rows(samples: Samples) -> int:
    return int(np.count_nonzero(samples["file_index"] == JOINED_FILE_INDEX))


def _select_last_seconds(samples: Samples, seconds: float) -> Samples:
    return samples[int(samples["time"].searchsorted(samples["time"][-1] - seconds)) :]


def _select_reference_samples(samples: Samples) -> Samples:
    """Return the samples of the most complete column: joined columns have rows of their own."""
    is_observed = max(~np.isnan(samples["values"].T), key=np.count_nonzero)
    times = samples[["line_number", "time"]]
    return times if is_observed.all() or is_observed.sum() <= 2 else times[is_observed]


def _describe_row(samples: Samples, row: int | np.integer) -> str:
    return f"line {samples['line_number'][row]} ({format_timestamp(samples['time'][row])})"


def _describe_oversized_grid(samples: Samples, interval: float) -> str | None:
    row_count = (samples["time"][-1] - samples["time"][0]) / interval + 1
    row_limit = min(
        max(_ALWAYS_ACCEPTED_ROW_COUNT, _MAXIMUM_ROWS_PER_SAMPLE * len(samples)),
        MAXIMUM_VALUE_COUNT // samples["values"].shape[1],
    )
    if row_count <= row_limit:
        return None
    row = np.diff(samples["time"]).argmax()
    return (
        f"{len(samples):,} rows at an interval of {interval:g} s would need a grid of "
        f"{row_count:,.0f} rows, above the limit of {row_limit:,}. The longest gap is from "
        f"{_describe_row(samples, row)} to {_describe_row(samples, row + 1)}; "
        "correct those timestamps or set interval_seconds"
    )

"""Puts the rows of a whole file on a regular time grid.

A file has one series and one interval. Its rows pass these steps in order: the repeated hour of
daylight saving time, the check for several series, the removal of copies and misdated rows, the
interval, and the grid. A step that finds two readings records a fault that names the deciding
option, and no step raises.
"""

import math
from dataclasses import replace

import numpy as np
from numpy.typing import NDArray

from sparsefed.telemetry import chronology, counters, time_grid
from sparsefed.telemetry.faults import Diagnostics, FileFault
from sparsefed.telemetry.measurements import Telemetry, format_timestamp
from sparsefed.telemetry.read_options import ReadOptions, load_time_zone
from sparsefed.telemetry.row_parser import RowParser, Rows
from sparsefed.telemetry.tables import is_listed
from sparsefed.units import SECONDS_PER_DAY

MAXIMUM_VALUE_COUNT = 50_000_000  # Of a file and of its grid.

_MAXIMUM_GRID_ROWS_PER_ROW = 100
_ALWAYS_ACCEPTED_ROW_COUNT = 100_000
_MAXIMUM_STRAY_ROW_COUNT = 12
_MAXIMUM_STRAY_SHARE = 0.02
_SERIES_ADVICE = (
    "If they are several series, split the file or set row_filter. To average them, set "
    "interval_seconds"
)


class ImportedFile(Diagnostics):
    """The result of `import_rows`."""

    def __init__(self, parser: RowParser, rows: Rows) -> None:
        super().__init__(dict(parser.diagnostics.faults), set(parser.diagnostics.notes))
        self.header = parser.header
        self.options = parser.get_settled_options()
        """With every format that the rows have decided, and their interval."""
        self.rows = rows
        """Sorted, without copies and misdated rows. Counters are still cumulative."""
        no_values = np.empty((0, len(parser.columns)), np.float32)
        self.telemetry = Telemetry(0, self.options.interval_seconds or 1, parser.columns, no_values)
        """Has no rows if the file shows no interval."""
        self.repeated_row_count = 0
        self.misdated_note: str | None = None


def import_rows(parser: RowParser, rows: Rows) -> ImportedFile:
    """Import all `rows` that `parser` has returned, in that order."""
    file = ImportedFile(parser, order_oldest_first(rows))
    if not len(rows):
        return file
    if parser.has_local_times:
        _resolve_local_times(file)
    if conditions := parser.labels.list_series_conditions(file.rows["time"], file.rows["labels"]):
        file.report_fault(
            "the file holds several series; split it, or select one with row_filter, such as "
            f"{','.join(conditions)[:200]!r}. If that column is the state of a single series, "
            "list it in state_columns",
            FileFault.AMBIGUOUS,
        )
    _sort_rows(file)
    _drop_isolated_rows(file)
    if file.options.interval_seconds is None and len(file.rows) > 1:
        file.options = replace(file.options, interval_seconds=_estimate_interval(file))
    if (interval := file.options.interval_seconds) and _check_grid_size(file, interval):
        _build_grid(file, interval)
    return file


def order_oldest_first(rows: Rows) -> Rows:
    return rows[::-1] if chronology.is_newest_first(rows["time"]) else rows


def describe_negative_target(
    name: str, values: NDArray[np.floating], options: ReadOptions, can_negate: bool = True
) -> str | None:
    """Return a message if the column `name` is never positive, unless it is a declared gauge."""
    if not (values < 0).any() or (values > 0).any() or is_listed(name, options.gauge_columns):
        return None
    advice = "list it in negated_columns" if can_negate else "write it without its sign"
    return (
        f"{name} is never positive, so as a target it has no surges; {advice} if it is a load, or "
        "else list it in gauge_columns"
    )


def _resolve_local_times(file: ImportedFile) -> None:
    name = file.options.time_zone
    file.notes.add(f"Timestamps without an offset are in {name} (time_zone).")
    if name == "UTC":
        return
    file.rows = file.rows.copy()
    chronology.resolve_repeated_hour(file.rows["time"], load_time_zone(name), -math.inf)
    if chronology.is_within_first_pass(file.rows["time"], load_time_zone(name)):
        file.report_fault(
            "all rows are in the hour that the end of daylight saving time repeats; write UTC "
            "offsets, or set time_zone to their fixed offset, such as Etc/GMT-1 for UTC+1",
            FileFault.AMBIGUOUS,
        )


def _sort_rows(file: ImportedFile) -> None:
    """Drop copies and misdated rows, and sort the others."""
    interval = file.options.interval_seconds
    if not (is_sorted := (np.diff(file.rows["time"]) > 0).all()):
        _drop_copies(file)
        if not interval and (intervals := chronology.find_written_interval(file.rows["time"])):
            file.report_fault(
                f"the rows are written every {intervals[0]:g} s, but lie {intervals[1]:g} s apart "
                "once sorted; set interval_seconds to the first if a clock was set back, so that "
                "its rows contradict earlier ones, or to the second if pollers took turns",
                FileFault.AMBIGUOUS,
            )
    rows = file.rows
    is_misdated = chronology.find_misdated_rows(rows["time"], interval)
    if count := is_misdated.sum():
        cause = (
            f"{count:,} of the rows, from {_describe_row(rows, is_misdated.argmax())} on, have "
            f"dates that contradict the later {_describe_row(rows, -is_misdated[::-1].argmax())}"
        )
        if count <= max(2, len(rows) / 4):
            file.misdated_note = f"{cause}, and are ignored."
            file.notes.add(file.misdated_note)
        else:
            message = f"{cause}; remove either those or the later rows, or sort the file"
            file.report_fault(message, FileFault.WRONG_DATES)
        rows = rows.compress(~is_misdated)
        rows["follows_misdated_row"] = np.roll(is_misdated, 1)[~is_misdated]
        step_rows = chronology.find_clock_steps(file.rows["time"], is_misdated)
        rows["follows_clock_step"][step_rows] = True
    if not is_sorted:
        order = np.argsort(rows["time"], kind="stable")
        rows = rows.take(order[np.diff(rows["time"][order], append=np.inf) > 0])
    file.rows = rows


def _drop_copies(file: ImportedFile) -> None:
    """Drop each copy of an earlier row, and report different values for one time."""
    rows, times = file.rows, file.rows["time"]
    order = np.argsort(times, kind="stable")
    positions = np.flatnonzero(np.diff(times[order]) == 0)
    earlier, later = order[positions], order[positions + 1]
    is_equal = np.column_stack(  # By column, to limit the size of the temporary arrays.
        [np.isclose(each[earlier], each[later], 0, 0, equal_nan=True) for each in rows["values"].T]
    )
    # Each boot can repeat the firmware's date. Those rows are ignored, whatever their values.
    is_equal[times[later] < chronology.find_first_continued_time(times)] = True
    is_copy = is_equal.all(axis=1)
    file.repeated_row_count = int(is_copy.sum())
    file.rows = np.delete(rows, later[is_copy])
    if is_copy.all():
        return
    pair, column = np.argwhere(~is_equal)[0]
    first, second = rows[earlier[pair]], rows[later[pair]]
    message = (
        f"lines {first['line_number']} and {second['line_number']} have the same timestamp "
        f"{format_timestamp(first['time'])}, but {file.telemetry.columns[column]} is "
        f"{first['values'][column]:g} and {second['values'][column]:g} (duplicates: "
        f"{np.sum(~is_copy):,}); remove the duplicates or correct their timestamps"
    )
    if np.sum(times == first["time"]) == 2 and file.options.time_zone == "UTC":
        message += ", or set time_zone if the end of daylight saving time repeats them"
    # A clock that steps back repeats a period, not the timestamp of the previous line.
    is_clock = np.sum((later - earlier == 1) & ~is_copy) <= max(2, 0.4 * len(rows))
    file.report_fault(message, FileFault.WRONG_DATES if is_clock else FileFault.AMBIGUOUS)


def _drop_isolated_rows(file: ImportedFile) -> None:
    """Drop the first rows that have the firmware's date, and note a gap that may be one too."""
    rows, times = file.rows, file.rows["time"]
    if count := int(times.searchsorted(chronology.find_first_continued_time(times))):
        file.notes.add(
            f"{count:,} of the rows, from {_describe_row(rows, 0)} on, lie long before "
            f"{_describe_row(rows, count)} and the rest, and are ignored."
        )
    gaps = np.diff(times[count:])
    if len(gaps) > 2 and gaps.max() > max(SECONDS_PER_DAY, gaps.sum() / 2):
        row = count + gaps.argmax()
        file.notes.add(
            f"The gap from {_describe_row(rows, row)} to {_describe_row(rows, row + 1)} "
            "is read as an outage. If a clock was wrong, remove its rows."
        )
    file.rows = rows[count:]


def _estimate_interval(file: ImportedFile) -> float:
    rows = _select_reference_rows(file.rows)
    times, message = rows["time"], None
    interval = time_grid.estimate_interval(times)
    close_rows = np.flatnonzero(np.diff(times) < interval / 2) + 1
    if change := time_grid.find_other_interval(times, interval):
        message = (
            f"from {_describe_row(rows, change[0])} on, the interval is {change[1]:g} s instead of "
            f"{interval:g} s; set interval_seconds to the interval of the forecasts"
        )
    elif period := time_grid.find_group_period(times, interval):
        message = (
            f"the rows come in groups every {period:g} s, and lie {interval:g} s apart within a "
            f"group. {_SERIES_ADVICE}"
        )
    elif not time_grid.is_regular(times, interval):
        message = (
            f"the timestamps have no regular interval (the best fit is {interval:g} s); "
            "set interval_seconds to average the rows on a grid"
        )
    elif len(close_rows):
        cause = (
            f"{len(close_rows):,} of the rows, from {_describe_row(rows, close_rows[0])} on, "
            "follow another within half an interval."
        )
        if len(close_rows) > max(_MAXIMUM_STRAY_ROW_COUNT, _MAXIMUM_STRAY_SHARE * len(rows)):
            message = f"{cause} {_SERIES_ADVICE}"
        else:
            file.notes.add(f"{cause} Rows that share a grid row are averaged.")
    if message:
        file.report_fault(message, FileFault.AMBIGUOUS)
    return interval


def _check_grid_size(file: ImportedFile, interval: float) -> bool:
    rows, times = file.rows, file.rows["time"]
    row_count = (times[-1] - times[0]) / interval + 1
    row_limit = min(
        max(_ALWAYS_ACCEPTED_ROW_COUNT, _MAXIMUM_GRID_ROWS_PER_ROW * len(rows)),
        MAXIMUM_VALUE_COUNT // rows["values"].shape[1],
    )
    if row_count > row_limit:
        row = np.diff(times).argmax()
        file.report_fault(
            f"{len(rows):,} rows at an interval of {interval:g} s would need a grid of "
            f"{row_count:,.0f} rows, above the limit of {row_limit:,}. The longest gap is from "
            f"{_describe_row(rows, row)} to {_describe_row(rows, row + 1)}; "
            "correct those timestamps or set interval_seconds",
            FileFault.WRONG_DATES,
        )
    return bool(row_count <= row_limit)


def _build_grid(file: ImportedFile, interval: float) -> None:
    """Move each row to the nearest grid row, and average them there."""
    rows, columns = file.rows, file.telemetry.columns
    phase = time_grid.estimate_phase(_select_reference_rows(rows)["time"], interval)
    start_time, all_grid_rows = time_grid.assign_rows(rows["time"], interval, phase)
    is_counter = [is_listed(name, file.options.counter_columns) for name in columns]
    is_restart = np.zeros(len(rows), np.bool_)
    for index in np.flatnonzero(is_counter).tolist():
        is_restart |= counters.find_resets(rows["time"], rows["values"][:, index])
    # Where two clocks meet in one grid row, the later one applies.
    clocks = rows["follows_clock_step"].cumsum()
    has_last_clock = clocks == clocks[all_grid_rows.searchsorted(all_grid_rows, "right") - 1]
    grid = np.empty((all_grid_rows[-1] + 1, len(columns)), np.float32)
    for index, column in enumerate(rows["values"].T):
        is_observed = ~np.isnan(column) & has_last_clock
        grid_rows, values, weights = all_grid_rows[is_observed], column[is_observed], None
        if is_counter[index]:
            times = rows["time"][is_observed]
            increases = counters.compute_increases(times, values, is_restart[is_observed])
            if sum(is_counter) == 1 and (increases[np.diff(values) < 0] >= 0).any():
                file.notes.add(
                    f"A decrease of {columns[index]} is read as a wrap if the rate then fits its "
                    "neighbors. To rule out reboots, also read the uptime (counter_columns)."
                )
            increases[counters.find_shortened_gaps(times, interval)] = np.nan
            # A logger that drifts skips a grid row without missing a sample.
            is_known = (np.diff(grid_rows) <= 1) | (np.diff(times) < 1.5 * interval)
            # Across a step of the clock, the increase includes that of the removed rows.
            is_known &= np.diff(rows["follows_misdated_row"].cumsum()[is_observed]) == 0
            is_known &= ~np.isnan(increases)
            grid_rows, values = grid_rows[1:][is_known], increases[is_known]
            # An increase belongs to the time between its two samples, which can be uneven.
            weights = np.diff(times)[is_known].round(3) / interval
        else:
            _check_gauge(file, columns[index], values)
        totals = np.bincount(grid_rows, weights, len(grid))
        sums = np.bincount(grid_rows, values, len(grid))
        grid[:, index] = sums / np.where(totals, totals, np.nan)
    file.telemetry = Telemetry(start_time, interval, columns, grid)


def _check_gauge(file: ImportedFile, name: str, values: NDArray[np.float64]) -> None:
    if is_listed(name, file.options.gauge_columns):
        return
    is_rising = len(values) > 1 and (np.diff(values) > 0).all()
    if message := counters.describe_undeclared_counter(name, values, file.options):
        file.report_fault(message, FileFault.COUNTER)
    elif counters.resembles_counter(values) or (is_rising and counters.has_counter_name(name)):
        file.notes.add(
            f"The column {name} resembles a cumulative counter but is read unchanged "
            "(counter_columns)."
        )
    elif message := describe_negative_target(name, values, file.options):
        file.notes.add(f"The column {message}.")


def _select_reference_rows(rows: Rows) -> Rows:
    """Return the rows of the most complete column: joined columns have rows of their own."""
    is_observed = max(~np.isnan(rows["values"].T), key=np.count_nonzero)
    times = rows[["line_number", "time"]]
    return times if is_observed.all() or is_observed.sum() <= 2 else times[is_observed]


def _describe_row(rows: Rows, row: int | np.integer) -> str:
    return f"line {rows['line_number'][row]} ({format_timestamp(rows['time'][row])})"

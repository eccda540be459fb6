"""Puts samples on a regular time grid."""

import numpy as np
from numpy.typing import NDArray

from sparsefed.errors import InputError
from sparsefed.telemetry import counters, time_grid
from sparsefed.telemetry.measurements import Telemetry, format_timestamp
from sparsefed.telemetry.read_options import ReadOptions
from sparsefed.telemetry.samples import MAXIMUM_VALUE_COUNT, Samples
from sparsefed.telemetry.tables import find_column

_MAXIMUM_ROWS_PER_SAMPLE = 100
_ALWAYS_ACCEPTED_ROW_COUNT = 100_000


def build_telemetry(
    samples: Samples, columns: tuple[str, ...], interval: float, options: ReadOptions
) -> Telemetry:
    """Put sorted `samples` with distinct times on a grid. Samples in one row are averaged."""
    _check_grid_size(samples, interval)
    start_time, rows = time_grid.assign_rows(samples.times, interval)
    counter_indices = {find_column(columns, name) for name in options.counter_columns}
    for name in list_undeclared_counters(samples, columns, options):
        if counters.has_counter_name(name):
            raise InputError(
                f"from line {samples.line_numbers[0]} on, {name} resembles a cumulative counter; "
                "list it in counter_columns if it is one, or else in gauge_columns"
            )

    values = np.empty((rows[-1] + 1, len(columns)), np.float32)
    for index, column in enumerate(samples.values.T):
        resample = _resample_counter if index in counter_indices else _resample_gauge
        is_observed = ~np.isnan(column)
        values[:, index] = resample(rows[is_observed], column[is_observed], len(values))
    return Telemetry(start_time, interval, columns, values)


def list_undeclared_counters(
    samples: Samples, columns: tuple[str, ...], options: ReadOptions
) -> list[str]:
    """Return the columns that resemble counters, and that `options` does not classify."""
    declared = (*options.counter_columns, *options.gauge_columns)
    declared_indices = {find_column(columns, name) for name in declared}
    return [
        name
        for index, name in enumerate(columns)
        if index not in declared_indices and counters.resembles_counter(samples.values[:, index])
    ]


def _check_grid_size(samples: Samples, interval: float) -> None:
    row_count = (samples.times[-1] - samples.times[0]) / interval + 1
    row_limit = min(
        max(_ALWAYS_ACCEPTED_ROW_COUNT, _MAXIMUM_ROWS_PER_SAMPLE * len(samples)),
        MAXIMUM_VALUE_COUNT // samples.values.shape[1],
    )
    if row_count > row_limit:
        before = int(np.diff(samples.times).argmax())
        first, second = (
            f"line {samples.line_numbers[row]} ({format_timestamp(samples.times[row])})"
            for row in (before, before + 1)
        )
        raise InputError(
            f"{len(samples):,} rows at an interval of {interval:g} s would need a grid of "
            f"{row_count:,.0f} rows, above the limit of {row_limit:,}. The longest gap is from "
            f"{first} to {second}; correct those timestamps or set interval_seconds"
        )


def _resample_gauge(
    rows: NDArray[np.int64], values: NDArray[np.float64], row_count: int
) -> NDArray[np.float64]:
    counts = np.bincount(rows, minlength=row_count)
    return np.bincount(rows, values, row_count) / np.where(counts > 0, counts, np.nan)


def _resample_counter(
    rows: NDArray[np.int64], values: NDArray[np.float64], row_count: int
) -> NDArray[np.float64]:
    is_last_in_row = np.diff(rows, append=row_count) > 0
    counter = np.full(row_count, np.nan)
    counter[rows[is_last_in_row]] = values[is_last_in_row]
    return counters.compute_increases(counter)

"""Finds the lines of a CSV file that the row log already has."""

import numpy as np

from sparsefed.samples.row_log import RowLog
from sparsefed.telemetry.row_parser import Rows

_EQUAL_TIME_SECONDS = 1e-4


def count_stored_lines(log: RowLog, lines: Rows, grid_seconds: float, newest_time: float) -> int:
    """Return how many `lines` end with the last one that has a stored row.

    With `grid_seconds`, a row has neither the date nor the values of a line, but their mean.
    `newest_time` is that of the newest stored line.
    """
    times, margin = lines["time"], (grid_seconds or _EQUAL_TIME_SECONDS) / 2
    row_times = np.append(np.sort(log.list_rows()[0]), np.inf)
    row_times = row_times[row_times.searchsorted(times - margin, "right")]
    row_times[row_times > times + margin] = np.nan
    starts_row = np.ones(len(lines) + 1, np.bool_)
    if grid_seconds:
        starts_row[1:-1] = row_times[1:] != row_times[:-1]
    bounds = np.flatnonzero(starts_row)
    for index in np.flatnonzero(~np.isnan(row_times[bounds[:-1]]))[::-1]:
        start, stop = bounds[index : index + 2].tolist()
        values = lines["values"][start:stop]
        counts = np.count_nonzero(~np.isnan(values), axis=0)
        means = np.nansum(values, axis=0) / np.where(counts, counts, np.nan)
        if log.has_copy(row_times[start], means):
            # A file that has lost its end can have only the first lines of the next row.
            end_time = min(row_times[start] + 1.5 * grid_seconds, newest_time)
            is_stored = (times[stop:] > times[stop - 1]) & (times[stop:] <= end_time)
            return int(stop + np.append(is_stored, False).argmin())
    return 0

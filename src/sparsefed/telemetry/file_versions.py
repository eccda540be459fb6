"""Joins the rows of a followed file with those of the files that it has replaced.

Each file has its own order and its own pass of a repeated hour, and may revise earlier rows.
"""

from collections.abc import Callable

import numpy as np
from numpy.typing import NDArray

from sparsefed.telemetry.chronology import is_newest_first
from sparsefed.telemetry.sample_parser import SampleParser, Samples

JOINED_FILE_INDEX = -1
"""The `file_index` of samples that are in the order of measurement, with final times."""

_SHORT_FILE_ROW_COUNT = 12

_TimeResolver = Callable[[NDArray[np.float64], Samples], None]
"""Corrects the times of one file in place, given the joined samples before it."""


def reverse_newest_first(parser: SampleParser, first_row: int = 0) -> bool:
    """Reverse the finished file that starts at `first_row` if it is newest first, and say so."""
    if not parser.batches:
        return False
    file = parser.merge_batches()[first_row:]
    if is_reversed := len(file) > 2 and is_newest_first(file["time"]):
        file[:] = file[::-1].copy()
    return is_reversed


def get_direction(file: Samples, resolve_times: _TimeResolver) -> int:
    """Return -1 if `file` is newest first, and otherwise 1."""
    direction = -1 if is_newest_first(file["time"]) else 1
    if not 1 < len(file) <= _SHORT_FILE_ROW_COUNT:
        return direction

    def measure_steps(step: int) -> float:
        resolve_times(times := file["time"][::step].copy(), file[:0])
        return round(float(np.abs(np.diff(times)).sum()))

    # In a short file, the one step of a repeated hour can outvote the others.
    return min(direction, -direction, key=measure_steps)


def join_replaced_files(samples: Samples, resolve_times: _TimeResolver) -> tuple[Samples, Samples]:
    """Return the joined samples of all replaced files, and the last file's in its own order."""
    *replaced_files, last_file = np.split(
        samples, np.flatnonzero(np.diff(samples["file_index"])) + 1
    )
    if last_file["file_index"][0] == JOINED_FILE_INDEX:  # Every later row had a wrong date.
        return last_file, samples[:0]
    joined = samples[:0]
    for file in replaced_files:
        if file["file_index"][0] != JOINED_FILE_INDEX:
            file = file[:: get_direction(file, resolve_times)]
            resolve_times(file["time"], joined)
            file["file_index"] = JOINED_FILE_INDEX
        if len(joined):
            file = np.concatenate([_drop_revised_rows(joined, file, file["time"]), file])
        joined = file
    if len(joined):
        file = last_file[:: get_direction(last_file, resolve_times)]
        resolve_times(times := file["time"].copy(), joined)
        joined = _drop_revised_rows(joined, file, times)
    return joined, last_file


def _drop_revised_rows(earlier: Samples, file: Samples, times: NDArray[np.float64]) -> Samples:
    """Return `earlier` without the rows that `file` repeats, and clear `is_new` of exact copies."""
    if times[-1] < earlier["time"][-1]:
        return earlier  # The file is incomplete, or its clock has gone back and may return.
    _, earlier_rows, rows = np.intersect1d(earlier["time"], times, return_indices=True)
    is_copy = ~earlier["is_new"][earlier_rows]
    for earlier_column, column in zip(earlier["values"].T, file["values"].T, strict=True):
        is_copy &= np.isclose(earlier_column[earlier_rows], column[rows], 0, 0, equal_nan=True)
    file["is_new"][np.isin(times, times[rows[is_copy]])] = False
    return earlier.compress(~np.isin(earlier["time"], times)) if len(rows) else earlier

"""Joins the rows of a followed file with those of the files that it has replaced.

Each file has its own order and its own pass of a repeated hour, and may revise earlier rows.
"""

from collections.abc import Callable
from itertools import groupby

import numpy as np
from numpy.typing import NDArray

from sparsefed.telemetry.chronology import is_newest_first
from sparsefed.telemetry.sample_parser import SampleParser, Samples
from sparsefed.units import SECONDS_PER_DAY

JOINED_FILE_INDEX = -1
"""The `file_index` of samples that are in the order of measurement, with final times."""

_SHORT_FILE_ROW_COUNT = 12
_MAXIMUM_REVERSED_STEP_SECONDS = 28 * SECONDS_PER_DAY

_TimeResolver = Callable[[Samples, Samples], NDArray[np.float64]]
"""Returns the true times of one file, given the joined samples before it."""


def reverse_newest_first(parser: SampleParser, first_row: int = 0) -> bool:
    """Reverse the finished file that starts at `first_row` if it is newest first, and say so."""
    if not parser.batches:
        return False
    file = parser.merge_batches()[first_row:]
    if is_reversed := len(file) > 2 and is_newest_first(file["time"]):
        file[:] = file[::-1].copy()
    return is_reversed


def get_direction(file: Samples, resolve_times: _TimeResolver, known_direction: int | None) -> int:
    """Return -1 if `file` is newest first, and otherwise 1."""
    direction = -1 if is_newest_first(file["time"]) else 1
    if not 1 < len(file) <= _SHORT_FILE_ROW_COUNT:
        return direction
    if len(file) == 2:
        is_clock_step = file["time"][0] - file["time"][1] > _MAXIMUM_REVERSED_STEP_SECONDS
        direction = known_direction or (1 if is_clock_step else direction)

    def measure_steps(step: int) -> float:
        return round(float(np.abs(np.diff(resolve_times(file[::step], file[:0]))).sum()))

    # In a short file, the one step of a repeated hour can outvote the others.
    return min(direction, -direction, key=measure_steps)


def join_replaced_files(parser: SampleParser, resolve_times: _TimeResolver) -> int:
    """Put the joined samples of all replaced files before the last file's. Return its direction."""
    files = _pop_files(parser)
    joined, direction, file_count = files[0][:0], 1, len(files)
    while files:
        file = files.pop(0)
        if file["file_index"][0] == JOINED_FILE_INDEX:
            joined = file
            continue
        direction = get_direction(file, resolve_times, parser.known_direction)
        if len(file) > 2:
            parser.known_direction = direction
        if file_count == 1:
            joined = file
            break
        times = resolve_times(file[::direction], joined)
        if len(joined):
            joined = _drop_revised_rows(parser, joined, file[::direction], times)
        if files:
            file = file[::direction]
            file["time"], file["file_index"] = times, JOINED_FILE_INDEX
        joined = np.concatenate([joined, file]) if len(joined) else file
    parser.batches = [joined]
    return direction


def _pop_files(parser: SampleParser) -> list[Samples]:
    """Return an array for each file. One array for all would double the memory of both versions."""
    batches, parser.batches = parser.batches, []
    parts = (
        part
        for batch in batches
        for part in np.split(batch, np.flatnonzero(np.diff(batch["file_index"])) + 1)
    )
    groups = [list(group) for _, group in groupby(parts, lambda part: part["file_index"][0])]
    return [np.concatenate(group) if len(group) > 1 else group[0] for group in groups]


def compute_known_time(file: Samples, joined: Samples) -> float:
    """Return a time that `file` must reach: it repeats the last of `joined`, or follows it."""
    if not len(joined) or not len(file):
        return -np.inf
    earlier_values = joined["values"][joined["time"] == file["time"][0]]
    is_copy = np.isclose(earlier_values, file["values"][0], 0, 0, equal_nan=True).all(axis=1).any()
    return float(joined["time"][-1] + (not is_copy))


def _drop_revised_rows(
    parser: SampleParser, earlier: Samples, file: Samples, times: NDArray[np.float64]
) -> Samples:
    """Return `earlier` without the rows that `file` repeats, and clear `is_new` of exact copies.

    A revised row stays new only if it was the last one, which may have been partial, or had no
    value in its first column. A device has forecast the others, and would count them twice.
    """
    _, earlier_rows, rows = np.intersect1d(earlier["time"], times, return_indices=True)
    if (is_last := times[rows] == earlier["time"][-1]).any():
        # That time can recur, as after a backward clock step. Its last sample was forecast.
        earlier_rows[is_last] = len(earlier) - 1
        rows[is_last] = np.flatnonzero(times == earlier["time"][-1])[-1]
    is_copy = _compare_rows(earlier, earlier_rows, file, rows)
    was_complete = ~np.isnan(earlier["values"][earlier_rows, 0])
    # If `file` is newest first, an earlier poll may have read the last row from it.
    was_complete &= times[rows] < times.max(initial=earlier["time"][-1], where=~file["is_new"])
    is_known = ~earlier["is_new"][earlier_rows] & (is_copy | was_complete)
    if times[-1] < earlier["time"][-1]:
        # The file is incomplete, or its clock has gone back and may return.
        if _count_changes(file, rows[is_copy]) > np.sum(~is_copy):
            parser.rewritten_file_index = int(file["file_index"][0])
        ends_with_copy = is_copy[rows == len(file) - 1].any() and (np.diff(times) >= 0).all()
        if ends_with_copy and parser.rewritten_file_index == file["file_index"][0]:
            # It is incomplete. Its rows become copies, which leave the later rows in place.
            earlier["values"][earlier_rows[~is_copy]] = file["values"][rows[~is_copy]]
            earlier["is_new"][earlier_rows] = ~is_known
        return earlier
    file["is_new"][_mark_members(times, times[rows[is_known]])] = False
    return earlier.compress(~_mark_members(earlier["time"], times)) if len(rows) else earlier


def _mark_members(times: NDArray[np.float64], members: NDArray[np.float64]) -> NDArray[np.bool_]:
    """Like `np.isin`, whose import of `numpy.ma` would exceed the smallest tier's memory."""
    members = np.sort(members)
    return members.searchsorted(times, "right") > members.searchsorted(times)


def _compare_rows(
    first: Samples, first_rows: NDArray[np.intp], second: Samples, second_rows: NDArray[np.intp]
) -> NDArray[np.bool_]:
    """Return which of `first_rows` have the values of the corresponding `second_rows`."""
    is_equal = np.ones(len(first_rows), np.bool_)
    # By column, to limit the size of the temporary arrays.
    for column, other in zip(first["values"].T, second["values"].T, strict=True):
        is_equal &= np.isclose(column[first_rows], other[second_rows], 0, 0, equal_nan=True)
    return is_equal


def _count_changes(file: Samples, rows: NDArray[np.intp]) -> int:
    """Count the `rows` that differ from the previous one. Idle rows are equal under any clock."""
    return int(np.sum(~_compare_rows(file, rows[:-1], file, rows[1:])))

"""Tells a backward step of the clock from the start of another series.

A reboot can change a state, such as the channel, and set the clock back. Its rows then equal those
of two concatenated series, unless the clock is corrected or a device sees them arrive.
"""

from dataclasses import dataclass
from itertools import pairwise

import numpy as np
from numpy.typing import NDArray

from sparsefed.units import SECONDS_PER_HOUR

_MINIMUM_EARLIER_ROW_COUNT = 9
_MINIMUM_SUCCESSOR_ROW_COUNT = 3  # One of two series can end a row and a few seconds later.
_MAXIMUM_OVERLAP_SECONDS = 14 * SECONDS_PER_HOUR  # The largest offset of a time zone.
_MAXIMUM_OVERLAP_SHARE = 0.75
_MAXIMUM_REBOOT_SECONDS = 900
_MAXIMUM_CORRECTION_DELAY_SECONDS = 2 * SECONDS_PER_HOUR
_MINIMUM_GAP_RATIO = 1.25
_FREQUENT_STEP_COUNT, _FREQUENT_ROW_COUNT = 4, 27

_Times = NDArray[np.float64]
_Rows = NDArray[np.intp]


@dataclass(frozen=True)
class _Step:
    """The ascending times before and after a backward step."""

    earlier: _Times
    later: _Times
    return_time: float | None
    """The time of the row after `later`, if that row returns to the label before the step."""

    def is_overlap_short(self) -> bool:
        stepped, count = self.later[self.later <= self.earlier[-1]], len(self.earlier)
        overlap_count = np.sum((self.earlier >= stepped[0]) & (self.earlier <= stepped[-1]))
        count_limit = min(_MAXIMUM_OVERLAP_SHARE * count, (count + len(self.later)) / 4)
        return bool(np.ptp(stepped) <= _MAXIMUM_OVERLAP_SECONDS and overlap_count <= count_limit)

    def is_corrected(self) -> bool:
        """Return whether the first gap in `later` cancels this step, apart from the downtime."""
        times = np.append(self.later, self.return_time or [])
        interval = _compute_median_gap(self.earlier)
        # The rows of a late clock take time, so they leave a gap in the earlier label's rows.
        if self.return_time and self.return_time < self.earlier[-1] + _MINIMUM_GAP_RATIO * interval:
            return False
        gaps = np.diff(times)
        if not (is_long := gaps > _MINIMUM_GAP_RATIO * interval).any():
            return False
        row = is_long.argmax()
        downtime = gaps[row] - interval - (self.earlier[-1] - times[0])
        if downtime <= -interval / 2 or times[row] - times[0] > _MAXIMUM_CORRECTION_DELAY_SECONDS:
            return False
        # After the overlap, a longer gap may just as well be an outage of a second series.
        is_inside = times[row] < self.earlier[-1] - 1.5 * interval
        return bool(is_inside or downtime <= interval + _MAXIMUM_REBOOT_SECONDS)

    def has_successor(self) -> bool:
        return bool(np.sum(self.later > self.earlier[-1]) >= _MINIMUM_SUCCESSOR_ROW_COUNT)

    def has_common_end(self) -> bool:
        """Return whether `later` reaches the end of `earlier`, as each series of an export does."""
        if len(self.later) < _MINIMUM_SUCCESSOR_ROW_COUNT:
            return False
        return bool(self.later[-1] > self.earlier[-1] - 1.5 * _compute_median_gap(self.later))

    def is_earlier_label_continued(self) -> bool:
        return self.return_time is not None and bool(self.return_time > self.earlier[-1])


class StepClassifier:
    """Classifies the backward steps of a growing file by the labels of one column."""

    def __init__(self) -> None:
        self.has_several_series = False
        # For the first label and time after a clock step, the last time before it when it arrived.
        self._end_times: dict[tuple[int, float], float] = {}

    def classify_steps(
        self, times: _Times, labels: NDArray[np.uint8], has_history: bool
    ) -> tuple[NDArray[np.bool_], list[tuple[_Rows, _Rows]]]:
        """Mark the rows that a late clock repeats, and list the label runs around other steps."""
        is_stepped, overlapping_runs = np.zeros(len(times), np.bool_), []
        starts = np.flatnonzero(np.diff(times) < 0) + 1
        self._end_times = {k: end for k, end in self._end_times.items() if k[1] in times[starts]}
        earlier, frequent_starts = np.arange(0), _find_frequent_steps(starts, labels)
        for start, end in pairwise([0, *starts.tolist(), len(times)]):
            rows = np.arange(start, end)
            if len(earlier) >= _MINIMUM_EARLIER_ROW_COUNT:
                is_other = labels[rows] != labels[earlier[-1]]
                returns = rows[1:][is_other[:-1] & ~is_other[1:]]
                later = rows[rows < returns.min(initial=end)]
                return_time = float(times[returns[0]]) if len(returns) else None
                step = _Step(times[earlier], times[later], return_time)
                is_rare = start not in frequent_starts
                if is_rare and self._is_clock_step(step, int(labels[start]), has_history):
                    is_stepped[rows] = times[rows] <= step.earlier[-1]
                    rows = np.append(earlier, rows[~is_stepped[rows]])
                elif is_other[0]:
                    runs = _select_first_run(earlier[::-1], labels), _select_first_run(rows, labels)
                    overlapping_runs.append(runs)
            earlier = rows
        return is_stepped, overlapping_runs

    def _is_clock_step(self, step: _Step, label: int, has_history: bool) -> bool:
        is_short = step.is_overlap_short()
        if is_short and step.is_corrected():
            return True
        if not has_history:
            return False
        key, end_time = (label, float(step.later[0])), float(step.earlier[-1])
        if is_short and not (self.has_several_series or step.has_common_end()):
            self._end_times.setdefault(key, end_time)
        # In an export that is rewritten, the earlier series grows above the later one.
        has_ended = end_time <= self._end_times.get(key, -np.inf)
        if has_ended and not step.is_earlier_label_continued():
            return True
        return is_short and step.has_successor()


def _find_frequent_steps(starts: _Rows, labels: NDArray[np.uint8]) -> set[int]:
    """Return the `starts` that change the label in close succession, as interleaved series do."""
    rows = starts[labels[starts] != labels[starts - 1]].tolist()
    groups = zip(*(rows[offset:] for offset in range(_FREQUENT_STEP_COUNT)), strict=False)
    return {row for group in groups if group[-1] - group[0] < _FREQUENT_ROW_COUNT for row in group}


def _compute_median_gap(times: _Times) -> float:
    return float(np.sort(np.diff(times))[(len(times) - 1) // 2])


def _select_first_run(rows: _Rows, labels: NDArray[np.uint8]) -> _Rows:
    return rows.compress(np.logical_and.accumulate(labels[rows] == labels[rows[0]]))

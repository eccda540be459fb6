"""Predicts an overload that recurs with a period of its own, such as that of a job or a sensor.

The forecaster knows the hour, the day and the week, and otherwise only the last 12 rows. A period
counts once chance does not explain its last repetitions, also among other overloads.
"""

from bisect import bisect_left

import numpy as np

from sparsefed.forecasting.features import Floats, fill_forward

LEAD_ROW_COUNT = 2
"""An overload can start in the row before its first high mean, and that row can be one early."""

_CANDIDATE_COUNT = 8  # Of the newest onsets, each of which can be the last run of a job.
_MAXIMUM_MISSED_ONSET_COUNT = 8  # By how many the present gap may have fewer than the last one.
_TOLERANCE_ROW_COUNT = 1
_FALSE_WARNINGS_PER_ONSET = 0.01


def is_overload_due(loads: Floats, threshold: float) -> bool:
    """Return whether the rows after `loads` are about when a rise above `threshold` recurs."""
    is_high = fill_forward(loads) > threshold
    onsets: list[int] = (1 + np.flatnonzero(is_high[1:] & ~is_high[:-1])).tolist()
    for last_index in range(len(onsets))[-_CANDIDATE_COUNT:]:
        age = len(loads) - onsets[last_index]
        # The last gap can differ from the period by the tolerance.
        start = onsets[last_index] - age - LEAD_ROW_COUNT - _TOLERANCE_ROW_COUNT
        stop = onsets[last_index] - age + 2 * _TOLERANCE_ROW_COUNT + 1
        for index in range(bisect_left(onsets, start), bisect_left(onsets, stop, hi=last_index)):
            # Every multiple of a period is one too, so a job that has stopped would stay due.
            if last_index - index > len(onsets) - 1 - last_index + _MAXIMUM_MISSED_ONSET_COUNT:
                continue
            period = _confirm_period(onsets, index, last_index)
            if period and -_TOLERANCE_ROW_COUNT <= round(period) - age <= LEAD_ROW_COUNT:
                return True
    return False


def _confirm_period(onsets: list[int], index: int, last_index: int) -> float | None:
    """Return the mean gap, if enough onsets precede the two at these indices with the same gap."""
    gap_count = 1
    while True:
        span = onsets[last_index] - onsets[index]
        period, onset_rate = span / gap_count, (last_index - index) / span
        chance = ((2 * _TOLERANCE_ROW_COUNT + 1) * onset_rate) ** gap_count
        if gap_count > 1 and _CANDIDATE_COUNT * chance < _FALSE_WARNINGS_PER_ONSET * onset_rate:
            return period
        expected_row = round(onsets[index] - period)
        earlier_index = bisect_left(onsets, expected_row - _TOLERANCE_ROW_COUNT)
        if earlier_index >= index or onsets[earlier_index] > expected_row + _TOLERANCE_ROW_COUNT:
            return None
        if chance >= 1:  # Such frequent onsets match any period.
            return None
        index, gap_count = earlier_index, gap_count + 1

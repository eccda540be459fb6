"""Spans in which a column has another unit.

Surges, closures and growth move a column's peaks. Only a unit also moves its lowest values, by a
factor of about 1,000, from one row to the next. A smaller factor counts as a change of load.
"""

import itertools
import math

import numpy as np

from sparsefed.forecasting.cleaning.runs import Span, includes_night, select_quantiles
from sparsefed.forecasting.features import Floats, Rows

# All shifts are natural logarithms.
_PREFIX_SHIFT, _BYTE_SHIFT = math.log(1000), math.log(8)
_JUMP = _PREFIX_SHIFT / 2
_QUANTILES = [0.01, 0.1, 0.5, 0.8, 0.9]
"""The first is for a link that is often idle, whose nights have few nonzero values."""
_MINIMUM_SHIFT = math.log(250)
_MINIMUM_QUANTILE_SHIFT = math.log(20)  # A weekend hides a part of the higher quantiles' shift.
_MAXIMUM_SPREAD_LOSS = math.log(10)
"""Lower rows with a narrower range are a closure. Only a weekend explains that in higher rows."""
_WEEKEND_DAY_COUNT = 3
_MAXIMUM_VOLATILITY_RATIO = 2.5
"""A unit preserves relative changes. A new stream or a saturated link does not."""
_MINIMUM_VALUE_COUNT = 18
_EXTREME_MARGIN = math.log(100)
_LEVEL_MARGIN = math.log(3)
_RETURN_PENALTIES = (1, 4)
"""On a span's usual values. The higher one separates two spans that follow each other closely."""


def find_unit_change(
    values: Floats, rows: Rows, rows_per_day: int, is_dense: bool
) -> tuple[Span, float] | None:
    """Return a span of the nonzero `values`, at `rows`, and its factor relative to the others."""
    if len(values) < 2 * _MINIMUM_VALUE_COUNT:
        return None
    logs = np.log(np.abs(values))
    if logs.max() - logs.min() < _MINIMUM_SHIFT:
        return None
    if np.abs(logs[1:] - logs[:-1]).max() < 0.99 * _JUMP:  # Every span ends at one.
        return None
    logs -= select_quantiles(logs, [0.5])

    def is_long(span_rows: Rows) -> bool:
        return len(span_rows) >= _MINIMUM_VALUE_COUNT and includes_night(span_rows, rows_per_day)

    for penalty, sign in itertools.product(_RETURN_PENALTIES, (1, -1)):
        start, stop = _find_highest_span(sign * logs, penalty)
        span_logs = logs[start:stop]
        if not is_long(rows[start:stop]):
            continue
        # A short remainder can be a surge in the span's unit, unless it reaches the other extreme.
        start = start if is_long(rows[:start]) else 0
        is_extreme = sign * logs < (sign * logs).min() + _EXTREME_MARGIN
        stop = stop if is_long(rows[stop:]) or is_extreme[stop:].any() else len(rows)
        if not is_long(np.delete(rows, slice(start, stop))):
            continue
        inside = select_quantiles(span_logs, _QUANTILES)
        [newest] = select_quantiles(logs[-_MINIMUM_VALUE_COUNT:], [0.5])
        has_span_level = inside[1] - _LEVEL_MARGIN < newest < inside[-1] + _LEVEL_MARGIN
        if is_dense and has_span_level and start == 0:
            continue  # The first unit has returned, so the rows in between are the span.
        other_logs = np.delete(logs, slice(start, stop))
        shift = _measure_unit_shift(span_logs, other_logs, sign, rows_per_day, is_dense)
        if shift is None and is_dense and start > 0 and stop < len(rows):
            # A weekend lacks the peaks of the other days, so it is compared with other weekends.
            phases = rows % (7 * rows_per_day)
            is_matched = np.isin(np.delete(phases, slice(start, stop)), phases[start:stop])
            if is_matched.sum() >= len(span_logs):
                other_logs = other_logs[is_matched]
                shift = _measure_unit_shift(span_logs, other_logs, sign, rows_per_day, is_dense)
        if shift is not None:
            return (start, stop), math.exp(sign * _round_to_unit(shift, is_dense))
    return None


def _measure_unit_shift(
    span_logs: Floats, other_logs: Floats, sign: int, rows_per_day: int, is_dense: bool
) -> float | None:
    """Return by how much `sign * span_logs` is higher, or None if traffic can explain that."""
    parts = span_logs, other_logs
    inside, outside = (select_quantiles(part, _QUANTILES) for part in parts)
    shifts = sign * (inside - outside)
    shift = float(shifts[1] if is_dense else shifts.mean())
    spread_losses = shifts[-2:] - shifts[1]
    if len(parts[sign < 0]) > _WEEKEND_DAY_COUNT * rows_per_day:
        spread_losses = np.abs(spread_losses)
    volatilities = [np.abs(np.diff(part)).mean() for part in parts]
    is_unit = (
        shifts[int(is_dense) :].min() > _MINIMUM_QUANTILE_SHIFT
        and shift > _MINIMUM_SHIFT
        and (spread_losses.max() < _MAXIMUM_SPREAD_LOSS or not is_dense)
        and max(volatilities) < _MAXIMUM_VOLATILITY_RATIO * min(volatilities)
    )
    return shift if is_unit else None


def _find_highest_span(logs: Floats, penalty: float) -> Span:
    """Return the span between two jumps, or ends, that is most clearly in a smaller unit."""
    threshold, steps = _JUMP, logs[1:] - logs[:-1]
    jump_indices = np.flatnonzero(np.abs(steps) > _JUMP)
    bounds = np.concatenate([[0], jump_indices + 1, [len(logs)]])
    is_start = np.concatenate([[True], steps[jump_indices] > 0, [False]])
    for _ in range(2):  # The second pass has the threshold midway between the two units.
        scores = logs - threshold
        parts = np.add.reduceat(np.minimum(scores, penalty * scores), bounds[:-1])
        sums = np.concatenate([[0], parts.cumsum()])
        start_sums = np.where(is_start, sums, np.inf)
        last = (np.where(is_start, -np.inf, sums) - np.fmin.accumulate(start_sums)).argmax()
        start, stop = int(bounds[start_sums[:last].argmin()]), int(bounds[last])
        if not _MINIMUM_VALUE_COUNT <= stop - start < len(logs):
            break
        inside_sum, inside_count = float(logs[start:stop].sum()), stop - start
        outside_mean = (float(logs.sum()) - inside_sum) / (len(logs) - inside_count)
        threshold = (inside_sum / inside_count + outside_mean) / 2
    return start, stop


def _round_to_unit(shift: float, is_dense: bool) -> float:
    """Return the nearest ratio of bits or bytes with SI prefixes. Prefixes alone are likelier."""
    nearest = _PREFIX_SHIFT * round(shift / _PREFIX_SHIFT)
    is_near = not is_dense or abs(shift - nearest) < 0.75 * _BYTE_SHIFT
    return nearest if is_near else nearest + math.copysign(_BYTE_SHIFT, shift - nearest)

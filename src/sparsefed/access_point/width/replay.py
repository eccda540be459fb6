"""The widths that a device would have chosen after past rows, and which rows are congested."""

import numpy as np

from sparsefed.access_point.width.decision import (
    DEFAULT_HOLD_ROW_COUNT,
    OVERLOAD_SHARE,
    Width,
    WidthDecision,
    WidthPolicy,
    compute_probability_threshold,
    is_congestion_expected,
)
from sparsefed.access_point.width.recurrence import LEAD_ROW_COUNT, is_overload_due
from sparsefed.forecasting.blocks import History
from sparsefed.forecasting.features import Floats, Rows
from sparsefed.forecasting.surge.onsets import Mask, Values

# A saturated link never shows more than its capacity.
CONGESTION_SHARE = 0.95


def find_congested_rows(loads: Values, policy: WidthPolicy) -> Mask:
    """Return which of `loads` congest the narrow link."""
    return loads > CONGESTION_SHARE * policy.capacity


def record_warnings(
    decision: WidthDecision,
    uptime: float,
    interval_seconds: float,
    loads: Floats,
    capacity: float,
    warned_steps: int | None,
) -> None:
    """Record what is expected after `loads`. `warned_steps` is the horizon of a warning."""
    if warned_steps is not None:
        decision.record_expected_congestion(uptime, interval_seconds, warned_steps)
    if is_overload_due(loads, OVERLOAD_SHARE * capacity):
        decision.record_expected_congestion(uptime, interval_seconds, LEAD_ROW_COUNT)


def find_warnings(
    policy: WidthPolicy, history: History, forecasts: Values, probabilities: Values
) -> Mask:
    """Return which outputs warn of congestion."""
    threshold = compute_probability_threshold(history.whole_target, policy.capacity)
    pairs = zip(forecasts.tolist(), probabilities.tolist(), strict=True)
    return np.array(
        [is_congestion_expected(load, chance, policy.capacity, threshold) for load, chance in pairs]
    )


def replay_widths(
    policy: WidthPolicy,
    history: History,
    origin_rows: Rows,
    horizon_steps: int,
    is_warned: Mask | None,
) -> Mask:
    """Return whether the link is wide in the row after each of the ascending `origin_rows`.

    `is_warned` is from `find_warnings`. Without it, the link widens on the present load alone.
    """
    interval, capacity = history.telemetry.interval_seconds, policy.capacity
    target = history.whole_target
    rows = origin_rows + len(target) - history.telemetry.row_count
    indices = {row: index for index, row in enumerate(rows.tolist())}
    start = max(int(rows[0]) - DEFAULT_HOLD_ROW_COUNT, 0)
    decision = WidthDecision(policy, start * interval)
    is_wide = np.zeros(len(rows), np.bool_)
    for row in range(start, int(rows[-1]) + 1):
        time = row * interval
        decision.record_load(time, float(target[row]), interval)
        if (index := indices.get(row)) is None:
            continue
        if is_warned is not None:
            steps = horizon_steps if is_warned[index] else None
            record_warnings(decision, time, interval, target[: row + 1], capacity, steps)
        is_wide[index] = decision.get_width(time) is Width.WIDE
    return is_wide

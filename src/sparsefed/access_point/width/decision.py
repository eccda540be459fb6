"""The width of the link, as a state machine without clocks or I/O.

Theory of operation. There are two reasons to be wide: a present load near the capacity, and a
forecast of congestion (`is_congestion_expected` or `recurrence.py`). Each reason extends
`wide_until`: a load by the hold time, and a forecast also to the end of the row that it is for.
The link is narrow once that time has passed and the newest load is low. Without a load for the
timeout, the width is the default, whatever was held.
`widening` can disable the second reason, or fix the default width.

All times are of one clock, such as `LoadClock`. A load has the time of its measurement, however
late it is recorded, so only its own age makes it present.
"""

import math
from dataclasses import dataclass
from enum import StrEnum, auto

import numpy as np
from numpy.typing import NDArray

from sparsefed.protocol.widening import DEFAULT_WIDENING

# A saturated link never shows more than its capacity, so the threshold must be below it.
OVERLOAD_SHARE = 0.8
DEFAULT_HOLD_ROW_COUNT = 3
START_TIMEOUT_SECONDS = 5.0

_BASE_RATE_FACTOR = 1.1
_THRESHOLD_RANGE = (0.08, 0.5)
_TIMEOUT_ROW_COUNT = 3
_MINIMUM_TIMEOUT_SECONDS = 10.0


class Width(StrEnum):
    NARROW = auto()
    WIDE = auto()


@dataclass(frozen=True)
class WidthPolicy:
    capacity: float
    """Of the narrow link, in the target's unit."""
    minimum_hold_seconds: float | None = None
    """`None` is `DEFAULT_HOLD_ROW_COUNT` intervals."""
    default_width: Width = Width.NARROW


@dataclass(slots=True)
class DecisionState:
    start_time: float
    """The link gets no default width before it, however old the loads are."""
    default_time: float
    """From then on the link has the default width."""
    load_time: float | None = None
    """Of the newest load."""
    is_overloaded: bool = False
    wide_until: float | None = None

    def shift_times(self, seconds: float) -> None:
        """Move to a clock that is `seconds` ahead."""
        self.start_time += seconds
        self.default_time += seconds
        self.load_time = None if self.load_time is None else self.load_time + seconds
        self.wide_until = None if self.wide_until is None else self.wide_until + seconds


class WidthDecision:
    def __init__(self, policy: WidthPolicy, time: float) -> None:
        self.widening = DEFAULT_WIDENING
        self.state = DecisionState(time + START_TIMEOUT_SECONDS, time + START_TIMEOUT_SECONDS)
        self._policy = policy

    def get_width(self, time: float) -> Width | None:
        """Return `None` in the first seconds, which spares a restart two switches."""
        state = self.state
        if time >= state.default_time or self.widening == "off":
            return self._policy.default_width
        if state.load_time is None:
            return None
        is_held = state.wide_until is not None and time < state.wide_until
        return Width.WIDE if state.is_overloaded or is_held else Width.NARROW

    def record_load(self, time: float, load: float, interval_seconds: float) -> None:
        """Record the load at `time`. NaN is a missing value, and changes nothing."""
        if math.isnan(load):
            return
        state, hold_seconds = self.state, self._get_hold_seconds(interval_seconds)
        is_overloaded = load > OVERLOAD_SHARE * self._policy.capacity
        if state.load_time is None or time >= state.load_time:
            if time >= (default_time := state.default_time):
                if time >= state.start_time:
                    default_time = max(default_time, state.start_time)
                is_wide = self._policy.default_width is Width.WIDE
                state.wide_until = default_time + hold_seconds if is_wide else None
            state.load_time, state.is_overloaded = time, is_overloaded
            state.default_time = time + get_timeout_seconds(interval_seconds)
        if is_overloaded:
            self._extend_hold(time + hold_seconds)

    def record_expected_congestion(
        self, time: float, interval_seconds: float, horizon_steps: int
    ) -> None:
        """Record a warning for the row `horizon_steps` after the one that finished at `time`."""
        if self.widening == "forecast":
            hold_seconds = self._get_hold_seconds(interval_seconds)
            self._extend_hold(time + max(hold_seconds, horizon_steps * interval_seconds))

    def _extend_hold(self, end_time: float) -> None:
        wide_until = self.state.wide_until
        self.state.wide_until = end_time if wide_until is None else max(wide_until, end_time)

    def _get_hold_seconds(self, interval_seconds: float) -> float:
        seconds = self._policy.minimum_hold_seconds
        return DEFAULT_HOLD_ROW_COUNT * interval_seconds if seconds is None else seconds


def get_timeout_seconds(interval_seconds: float) -> float:
    """Return the age from which a load no longer describes the present."""
    return max(_TIMEOUT_ROW_COUNT * interval_seconds, _MINIMUM_TIMEOUT_SECONDS)


def is_congestion_expected(
    forecast: float, probability: float, capacity: float, probability_threshold: float
) -> bool:
    """The point forecast learns a device's own short periods, which the probability can miss."""
    return forecast > OVERLOAD_SHARE * capacity or probability > probability_threshold


def compute_probability_threshold(loads: NDArray[np.floating], capacity: float) -> float:
    """Return the congestion probability above which to widen, given the stored `loads`.

    A forecast without any skill gives the share of congested rows. With a fixed threshold below
    that share, it would keep a busy link wide forever. A far higher one would add little to the
    rule for the present load, which already widens at such probabilities.
    """
    base_rate = int((loads > capacity).sum()) / max(int((~np.isnan(loads)).sum()), 1)
    return float(np.clip(_BASE_RATE_FACTOR * base_rate, *_THRESHOLD_RANGE))

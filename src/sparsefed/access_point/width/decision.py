"""The width of the link, as a state machine without clocks or I/O.

Theory of operation. There are two reasons to be wide: a present load near the capacity, and a
forecast of congestion (`is_congestion_expected` or `recurrence.py`). Each reason extends
`_wide_until`: a load by the hold time, and a forecast also to the end of the row that it is for.
The link is narrow once that time has passed and the newest load is low. Without a load for the
timeout, the width is the default, whatever was held.
`widening` can disable the second reason, or fix the default width.

Times are uptimes. A backlog of rows arrives at once, so the machine's clock also advances by at
least one interval for each row. A row then has the width that it would have had live.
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

_BASE_RATE_FACTOR = 1.1
_THRESHOLD_RANGE = (0.08, 0.5)
_TIMEOUT_ROW_COUNT = 3
_MINIMUM_TIMEOUT_SECONDS = 10.0
_START_TIMEOUT_SECONDS = 5.0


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


class WidthDecision:
    def __init__(self, policy: WidthPolicy, uptime: float) -> None:
        self.widening = DEFAULT_WIDENING
        self._policy = policy
        self._clock_offset = 0.0
        self._is_overloaded = self._has_load = False
        self._wide_until = -math.inf
        self._row_time: float | None = None
        self._default_time = uptime + _START_TIMEOUT_SECONDS

    def get_width(self, uptime: float) -> Width | None:
        """Return `None` in the first seconds, which spares a restart two switches."""
        time = uptime + self._clock_offset
        if time >= self._default_time or self.widening == "off":
            return self._policy.default_width
        if not self._has_load:
            return None
        return Width.WIDE if self._is_overloaded or time < self._wide_until else Width.NARROW

    def record_load(self, uptime: float, load: float, interval_seconds: float) -> None:
        """Record the present load. NaN is a missing value, and changes nothing."""
        if math.isnan(load):
            return
        time, hold_seconds = uptime + self._clock_offset, self._get_hold_seconds(interval_seconds)
        if time >= self._default_time:
            is_wide = self._policy.default_width is Width.WIDE
            self._wide_until = self._default_time + hold_seconds if is_wide else -math.inf
        self._is_overloaded, self._has_load = load > OVERLOAD_SHARE * self._policy.capacity, True
        if self._is_overloaded:
            self._wide_until = max(self._wide_until, time + hold_seconds)
        timeout = max(_TIMEOUT_ROW_COUNT * interval_seconds, _MINIMUM_TIMEOUT_SECONDS)
        self._default_time = time + timeout

    def record_new_row(self, uptime: float, interval_seconds: float) -> None:
        """Advance the clock. Call this before recording the row's load and forecast."""
        time = uptime + self._clock_offset
        self._row_time = time if self._row_time is None else self._row_time + interval_seconds
        self._clock_offset += max(self._row_time - time, 0)

    def record_expected_congestion(
        self, uptime: float, interval_seconds: float, horizon_steps: int
    ) -> None:
        """Record a warning for the row `horizon_steps` after the one that has just finished."""
        if self.widening == "forecast":
            seconds = max(
                self._get_hold_seconds(interval_seconds), horizon_steps * interval_seconds
            )
            self._wide_until = max(self._wide_until, uptime + self._clock_offset + seconds)

    def expire_load(self, uptime: float) -> None:
        """Record that the newest load does not describe the present."""
        self._default_time = min(self._default_time, uptime + self._clock_offset)

    def _get_hold_seconds(self, interval_seconds: float) -> float:
        seconds = self._policy.minimum_hold_seconds
        return DEFAULT_HOLD_ROW_COUNT * interval_seconds if seconds is None else seconds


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

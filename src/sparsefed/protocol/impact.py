"""The daily counts from which the coordinator compares the fleet with its control groups."""

import math
from dataclasses import dataclass
from enum import IntEnum

MAXIMUM_REPORTED_DAY_COUNT = 7
MAXIMUM_ERROR_LEVEL = 14

_ERROR_UNIT = 2.0**-14


class ImpactGroup(IntEnum):
    FLEET = 1
    WITHOUT_VERSION = 2
    """Forecasts with version 0."""
    REACTIVE = 3
    """Widens on the present load alone."""


@dataclass(frozen=True, slots=True)
class ImpactCounts:
    """The outcomes of a device's outputs on one finished UTC day of its telemetry."""

    day: int
    group: int
    """The `Reply.impact_group` that was in force."""
    minute_count: int
    """The time that the counted rows cover."""
    regression_percent: int | None = None
    """The log RMSE of the emitted forecasts, in percent of that of the device's own regression."""
    wide_minutes: int | None = None
    """None for a device without a capacity."""
    congested_minutes: int = 0
    """Those in which the link was narrow."""
    error_level: int = 0
    """From `encode_error_level`. Without this weight, idle days would decide the mean ratio."""


def encode_error_level(mean_squared_error: float) -> int:
    """Return the regression's squared log error as the exponent of a power of 2."""
    return min(max(round(math.log2(mean_squared_error / _ERROR_UNIT)), 0), MAXIMUM_ERROR_LEVEL)

"""The daily surge counts of a device, from which the coordinator sets the fleet's threshold."""

import math
from dataclasses import dataclass

import numpy as np
from numpy.typing import NDArray

REPORT_DAY_COUNT = 7
LEVEL_LOGITS = np.arange(-7.0, 3.0, 0.5)
"""The thresholds for which a device counts false alarms: probabilities from 0.1% to 92%."""
THRESHOLD_RESOLUTION = 1e-6
"""The unit of `Reply.surge_threshold`."""

_MINIMUM_LEVEL_DAY_COUNT = 3  # Fewer days could be only a weekend.


@dataclass(frozen=True, slots=True)
class SurgeCounts:
    """The outcomes of a device's outputs in the `REPORT_DAY_COUNT` days up to `last_day`."""

    last_day: int
    """A finished UTC day of the telemetry's clock, so no count has a finer time than a day."""
    minute_count: int
    """The time that the counted rows cover."""
    onset_count: int
    flagged_onset_count: int
    false_alarm_count: int
    false_alarms_per_day: float = 2.0
    """The device's setting."""
    level_counts: tuple[int, ...] = ()
    """From `count_level_alarms`, with the present classifier."""
    regression_percent: int | None = None
    """The log RMSE of the emitted forecasts, in percent of that of the device's own regression."""


def encode_threshold(logit: float) -> int:
    return round(1 / (1 + math.exp(-logit)) / THRESHOLD_RESOLUTION)


def decode_threshold(surge_threshold: int) -> float | None:
    """Return the probability that is in force after a reply. None: the device's own threshold."""
    return surge_threshold * THRESHOLD_RESOLUTION or None


def count_level_alarms(scores: NDArray[np.floating], day_count: float) -> tuple[int, ...]:
    """Return the false alarms per `REPORT_DAY_COUNT` days at each of `LEVEL_LOGITS`.

    `scores` are those of the rows without an onset in `day_count` days. The result is
    empty if these are too few.
    """
    if day_count < _MINIMUM_LEVEL_DAY_COUNT:
        return ()
    counts = (np.count_nonzero(scores > level) for level in 1 / (1 + np.exp(-LEVEL_LOGITS)))
    return tuple(round(count * REPORT_DAY_COUNT / day_count) for count in counts)

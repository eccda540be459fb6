"""The surge counts that devices report, their sums, and the fleet's threshold."""

import math
from array import array
from collections.abc import Sequence
from dataclasses import astuple

import msgspec
import numpy as np
from numpy.typing import NDArray

from sparsefed.coordinator.devices.records import SurgeReport
from sparsefed.protocol.messages import MAXIMUM_ERROR_PERCENT
from sparsefed.protocol.surges import LEVEL_LOGITS, REPORT_DAY_COUNT, SurgeCounts, encode_threshold
from sparsefed.units import MINUTES_PER_DAY, SECONDS_PER_DAY

FEEDBACK_GAIN = 0.35
"""The fall of the logarithm of the fleet's rate, for an excess of one day's false alarms."""

_MAXIMUM_FEEDBACK = math.log(4)
_MINIMUM_DEVICE_COUNT = 3
_MAXIMUM_BORROWED_SHARE = 0.1
"""The share of each other device's false alarms that one device can take."""
_MAXIMUM_DEVICE_LIMIT = 8.0
_FULL_WEIGHT_RATE = 2.0  # A device gains no influence from a higher `false_alarms_per_day`.
_MINIMUM_RATE = 1e-30  # Above 0 in 32 bits.
_MAXIMUM_RATE = 1_000.0  # Above any valid `false_alarms_per_day`.


class SurgeTotals(msgspec.Struct):
    """The sums of the reports that have arrived in the last `REPORT_DAY_COUNT` days."""

    device_days: float = 0.0
    onset_count: int = 0
    flagged_onset_count: int = 0
    false_alarm_count: int = 0

    @property
    def onset_recall(self) -> float | None:
        return self.flagged_onset_count / self.onset_count if self.onset_count else None

    @property
    def false_alarms_per_day(self) -> float | None:
        return self.false_alarm_count / self.device_days if self.device_days else None

    def merge(self, other: "SurgeTotals") -> None:
        self.device_days += other.device_days
        self.onset_count += other.onset_count
        self.flagged_onset_count += other.flagged_onset_count
        self.false_alarm_count += other.false_alarm_count


class AlarmSums:
    """Pools the reports of a fleet into its `Control.alarm_curve` and `Control.alarm_limit`."""

    def __init__(self) -> None:
        # The limit depends on the number of reports, so they are summed only at the end.
        self._rates, self._day_counts, self._counts = array("f"), array("f"), array("f")
        self._curve: tuple[float, ...] = ()

    @property
    def device_limit(self) -> float:
        """The multiple of its `false_alarms_per_day` at which a device is held and counted."""
        other_count = max(len(self._rates) - 1, 0)
        return min(1 + _MAXIMUM_BORROWED_SHARE * other_count, _MAXIMUM_DEVICE_LIMIT)

    def add_report(self, report: SurgeReport | None, day: int) -> None:
        if report is not None and report.level_counts and _is_current(report, day):
            self._rates.append(report.false_alarms_per_day)
            self._day_counts.append(report.minute_count / MINUTES_PER_DAY)
            self._counts.extend((report.false_alarm_count, *report.level_counts))
            self._curve = ()

    def compute_curve(self) -> tuple[float, ...]:
        """Return the logarithm of the false alarms per device-day at each of `LEVEL_LOGITS`."""
        if self._curve or len(self._rates) < _MINIMUM_DEVICE_COUNT:
            return self._curve
        rates = np.array(self._rates, np.float64)
        counts, budgets = np.reshape(self._counts, (len(rates), -1)).T, rates * self._day_counts
        weights = _FULL_WEIGHT_RATE / np.maximum(rates, _FULL_WEIGHT_RATE)
        excess_counts = np.minimum(counts[0] - budgets, self.device_limit * budgets)
        level_counts = np.minimum(counts[1:], self.device_limit * REPORT_DAY_COUNT * rates)
        mean_counts = level_counts @ weights / weights.sum() + 0.5 / len(rates)
        self._curve = _create_curve(mean_counts, (excess_counts @ weights) / (rates @ weights))
        return self._curve


def compute_threshold(curve: Sequence[float], limit: float, report: SurgeReport | None) -> int:
    """Return `Reply.surge_threshold` for the device of `report`.

    It is the fleet's, or a higher one if the device would exceed `limit` times its rate.
    """
    if report is None or not curve:
        return 0
    logit = _interpolate_logit(curve, report.false_alarms_per_day)
    if report.level_counts:
        rate = limit * report.false_alarms_per_day
        excess_days = report.false_alarm_count / rate - report.minute_count / MINUTES_PER_DAY
        own_curve = _create_curve(np.maximum(report.level_counts, 0.1), max(excess_days, 0))
        logit = max(logit, _interpolate_logit(own_curve, rate))
    return encode_threshold(logit) if math.isfinite(logit) else 0


def _create_curve(level_counts: NDArray[np.floating], excess_days: float) -> tuple[float, ...]:
    """A week's counts lag behind a change in traffic, so an excess over the rate raises them."""
    feedback = min(max(FEEDBACK_GAIN * excess_days, -_MAXIMUM_FEEDBACK), _MAXIMUM_FEEDBACK)
    return tuple((np.log(level_counts / REPORT_DAY_COUNT) + feedback).tolist())


def _interpolate_logit(curve: Sequence[float], rate: float) -> float:
    """Return the logit above which `curve` expects `rate` false alarms a day, or infinity."""
    return float(np.interp(math.log(rate), curve[::-1], LEVEL_LOGITS[::-1], left=math.inf))


def update_surge_report(
    report: SurgeReport | None, counts: SurgeCounts | None, day: int
) -> SurgeReport | None:
    """Return the report that follows `report` on `day`. Impossible `counts` are ignored."""
    if counts is None or not _is_possible(counts):
        return report
    if report is not None and report.last_day == counts.last_day:
        day = report.arrival_day  # The report expires if the device's telemetry has stopped.
    return SurgeReport(day, *astuple(counts))


def _is_possible(counts: SurgeCounts) -> bool:
    day_count = counts.minute_count / MINUTES_PER_DAY
    return (
        day_count <= REPORT_DAY_COUNT + 1
        and counts.flagged_onset_count <= counts.onset_count
        and counts.onset_count + counts.false_alarm_count <= day_count * SECONDS_PER_DAY
        and _MINIMUM_RATE <= counts.false_alarms_per_day <= _MAXIMUM_RATE
        and (counts.regression_percent or 0) <= MAXIMUM_ERROR_PERCENT
        and len(counts.level_counts) in (0, len(LEVEL_LOGITS))
    )


def _is_current(report: SurgeReport, day: int) -> bool:
    return day - report.arrival_day < REPORT_DAY_COUNT

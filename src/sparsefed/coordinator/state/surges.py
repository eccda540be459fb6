"""The surge counts that devices report, their sums, and the fleet's threshold."""

import math
from dataclasses import astuple

import msgspec
import numpy as np

from sparsefed.coordinator.state.records import SurgeReport
from sparsefed.protocol.surges import LEVEL_LOGITS, REPORT_DAY_COUNT, SurgeCounts
from sparsefed.units import MINUTES_PER_DAY, SECONDS_PER_DAY

FEEDBACK_GAIN = 0.35
"""The fall of the logarithm of the fleet's rate, for an excess of one day's false alarms."""

_MAXIMUM_FEEDBACK = math.log(4)
_MINIMUM_DEVICE_COUNT = 3
_MAXIMUM_DEVICE_SHARE = 32
"""For the threshold, a device counts with at most this multiple of its `false_alarms_per_day`."""
_FULL_WEIGHT_RATE = 2.0  # A device gains no influence from a higher `false_alarms_per_day`.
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

    def add_report(self, report: SurgeReport | None, day: int) -> None:
        if report is not None and _is_current(report, day):
            self._add_counts(report, report.minute_count / MINUTES_PER_DAY)

    def merge(self, other: "SurgeTotals") -> None:
        self._add_counts(other, other.device_days)

    def _add_counts(self, counts: "SurgeReport | SurgeTotals", device_days: float) -> None:
        self.device_days += device_days
        self.onset_count += counts.onset_count
        self.flagged_onset_count += counts.flagged_onset_count
        self.false_alarm_count += counts.false_alarm_count


class AlarmSums:
    """Pools the reports of a fleet into its `Control.alarm_curve`."""

    def __init__(self) -> None:
        self._device_count = 0
        self._level_counts = np.zeros(len(LEVEL_LOGITS))
        self._weight_sum = self._daily_budget = self._excess_count = 0.0

    def add_report(self, report: SurgeReport | None, day: int) -> None:
        if report is None or not report.level_counts or not _is_current(report, day):
            return
        budget = report.false_alarms_per_day * report.minute_count / MINUTES_PER_DAY
        excess_count = min(report.false_alarm_count, _MAXIMUM_DEVICE_SHARE * budget) - budget
        weight = min(_FULL_WEIGHT_RATE / report.false_alarms_per_day, 1.0)
        self._device_count += 1
        self._weight_sum += weight
        self._level_counts += np.multiply(weight, report.level_counts)
        self._daily_budget += weight * report.false_alarms_per_day
        self._excess_count += weight * excess_count

    def compute_curve(self) -> tuple[float, ...]:
        """Return the logarithm of the false alarms per device-day at each of `LEVEL_LOGITS`.

        A week's counts lag behind a change in traffic, so the fleet's excess raises the curve.
        """
        if self._device_count < _MINIMUM_DEVICE_COUNT:
            return ()
        feedback = FEEDBACK_GAIN * self._excess_count / self._daily_budget
        feedback = np.clip(feedback, -_MAXIMUM_FEEDBACK, _MAXIMUM_FEEDBACK)
        mean_counts = self._level_counts / self._weight_sum + 0.5 / self._device_count
        return tuple((np.log(mean_counts / REPORT_DAY_COUNT) + feedback).tolist())


def compute_threshold(curve: tuple[float, ...], false_alarms_per_day: float) -> float | None:
    """Return the probability above which `curve` expects `false_alarms_per_day`, if any."""
    if not curve or curve[-1] > math.log(false_alarms_per_day):
        return None
    logit = np.interp(math.log(false_alarms_per_day), curve[::-1], LEVEL_LOGITS[::-1])
    return 1 / (1 + math.exp(-logit))


def update_surge_report(
    report: SurgeReport | None, counts: SurgeCounts | None, day: int
) -> SurgeReport | None:
    """Return the report that follows `report` on `day`. Impossible `counts` are ignored."""
    if counts is None or not _is_possible(counts):
        return report
    if report is not None and report.last_day == counts.last_day:
        day = report.arrival_day  # The report expires if the device's telemetry has stopped.
    limit = math.ceil(_MAXIMUM_DEVICE_SHARE * REPORT_DAY_COUNT * counts.false_alarms_per_day)
    *fields, level_counts = astuple(counts)
    level_counts = tuple(min(count, limit) for count in level_counts)
    return msgspec.structs.replace(SurgeReport(day, *fields), level_counts=level_counts)


def _is_possible(counts: SurgeCounts) -> bool:
    day_count = counts.minute_count / MINUTES_PER_DAY
    return (
        day_count <= REPORT_DAY_COUNT + 1
        and counts.flagged_onset_count <= counts.onset_count
        and counts.onset_count + counts.false_alarm_count <= day_count * SECONDS_PER_DAY
        and 0 < counts.false_alarms_per_day <= _MAXIMUM_RATE
        and len(counts.level_counts) in (0, len(LEVEL_LOGITS))
    )


def _is_current(report: SurgeReport, day: int) -> bool:
    return day - report.arrival_day < REPORT_DAY_COUNT

"""The surge counts that devices report, and their sums."""

from dataclasses import astuple

import msgspec

from sparsefed.coordinator.state.records import DeviceRecord, SurgeReport
from sparsefed.protocol.messages import SURGE_REPORT_DAY_COUNT, SurgeCounts
from sparsefed.units import SECONDS_PER_DAY, SECONDS_PER_MINUTE


class SurgeTotals(msgspec.Struct):
    """The sums of the reports that have arrived in the last `SURGE_REPORT_DAY_COUNT` days."""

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
        if report is not None and day - report.arrival_day < SURGE_REPORT_DAY_COUNT:
            self._add_counts(report, report.minute_count * SECONDS_PER_MINUTE / SECONDS_PER_DAY)

    def merge(self, other: "SurgeTotals") -> None:
        self._add_counts(other, other.device_days)

    def _add_counts(self, counts: "SurgeReport | SurgeTotals", device_days: float) -> None:
        self.device_days += device_days
        self.onset_count += counts.onset_count
        self.flagged_onset_count += counts.flagged_onset_count
        self.false_alarm_count += counts.false_alarm_count


def update_surge_report(record: DeviceRecord, counts: SurgeCounts | None) -> SurgeReport | None:
    """Repeated `counts` keep their arrival day, so that they expire if the telemetry stops."""
    report = record.surge_report
    if counts is None or (report is not None and report.last_day == counts.last_day):
        return report
    row_count = counts.onset_count + counts.false_alarm_count
    seconds = counts.minute_count * SECONDS_PER_MINUTE
    is_possible = (
        counts.flagged_onset_count <= counts.onset_count
        and row_count <= seconds <= SURGE_REPORT_DAY_COUNT * SECONDS_PER_DAY
    )
    return SurgeReport(record.ledger.day, *astuple(counts)) if is_possible else report

"""Scores the surge flag, and compares it with thresholds on the baselines' forecasts.

Every count is a count of origin rows: a flag at an origin is a detection if the target
`horizon_steps` later is a surge onset, and a false alarm otherwise.
"""

from collections.abc import Sequence
from typing import Any

import msgspec
import numpy as np
from numpy.typing import NDArray

from sparsefed.simulation.evaluation.fleet_threshold import SurgeRows, replay_fleet_threshold

_BIN_EDGES = np.linspace(-6.0, 6.0, 2401)  # Of scores, which are differences of logs.


class ScoreHistogram(msgspec.Struct):
    """A baseline's scores by outcome, so that its threshold can be chosen for the whole fleet."""

    onset_counts: list[int] = msgspec.field(default_factory=lambda: [0] * (len(_BIN_EDGES) + 1))
    quiet_counts: list[int] = msgspec.field(default_factory=lambda: [0] * (len(_BIN_EDGES) + 1))

    def add_scores(self, scores: NDArray[np.floating], is_onset: NDArray[np.bool_]) -> None:
        bins = np.searchsorted(_BIN_EDGES, scores)
        self.onset_counts = _add_counts(self.onset_counts, bins[is_onset])
        self.quiet_counts = _add_counts(self.quiet_counts, bins[~is_onset])


class SurgeSums(msgspec.Struct):
    """One shard's counts."""

    device_days: float = 0.0
    row_count: int = 0
    covered_row_count: int = 0
    """Rows whose target is at most the upper forecast."""
    onset_count: int = 0
    false_alarm_count: int = 0
    lead_seconds: list[float] = []
    """For each detection, the time from the flag until the target first exceeds the threshold."""
    histograms: dict[str, dict[str, ScoreHistogram]] = {}
    """By baseline, and by the level that its forecast is compared with."""
    devices: list[SurgeRows] = []
    """Their flags depend on the other shards, so they are not yet in the counts above."""


def _count_flags(devices: Sequence[SurgeRows]) -> SurgeSums:
    sums, test_rows = SurgeSums(), replay_fleet_threshold(devices)
    for device in devices:
        rows = test_rows[device.device_id]
        rows = rows[rows["is_sampled"]]
        sums.device_days += len(rows) / device.rows_per_day
        sums.onset_count += int(rows["is_onset"].sum())
        sums.false_alarm_count += int((rows["flag"] & ~rows["is_onset"]).sum())
        sums.lead_seconds += rows["lead_seconds"][rows["flag"] & rows["is_onset"]].tolist()
    return sums


def summarize_surges(shards: Sequence[SurgeSums]) -> dict[str, Any]:
    """Return the `surges` object of `report.json`. A ratio without any sample is `None`."""
    shards = [*shards, _count_flags([device for shard in shards for device in shard.devices])]
    device_days = sum(shard.device_days for shard in shards)
    onset_count = sum(shard.onset_count for shard in shards)
    false_alarm_count = sum(shard.false_alarm_count for shard in shards)
    lead_seconds = [seconds for shard in shards for seconds in shard.lead_seconds]
    false_alarms_per_day = _divide(false_alarm_count, device_days)
    baselines = {
        name: {
            "onset_recall": _divide(
                _count_detections(shards, name, false_alarm_count), onset_count
            ),
            "false_alarms_per_day": false_alarms_per_day,
        }
        for name in sorted({name for shard in shards for name in shard.histograms})
    }
    return {
        "onset_recall": _divide(len(lead_seconds), onset_count),
        "false_alarms_per_day": false_alarms_per_day,
        "median_lead_seconds": float(np.median(lead_seconds)) if lead_seconds else None,
        "onset_count": onset_count,
        "onsets_per_day": _divide(onset_count, device_days),
        "upper_forecast_coverage": _divide(
            sum(shard.covered_row_count for shard in shards),
            sum(shard.row_count for shard in shards),
        ),
        "baselines": baselines,
    }


def _count_detections(shards: Sequence[SurgeSums], baseline: str, false_alarm_count: int) -> float:
    """Return the onsets that `baseline` detects at `false_alarm_count`, with its best score.

    The threshold and the score are chosen on the test period itself, which favors the baseline.
    """
    by_level = [shard.histograms[baseline] for shard in shards if baseline in shard.histograms]
    detection_counts = []
    for level in by_level[0]:
        onset_counts = np.sum([shard[level].onset_counts for shard in by_level], axis=0)
        quiet_counts = np.sum([shard[level].quiet_counts for shard in by_level], axis=0)
        # Lowering the threshold bin by bin traces the curve of detections over false alarms.
        false_alarms = np.cumsum(np.append(quiet_counts, 0)[::-1])
        detections = np.cumsum(np.append(onset_counts, 0)[::-1])
        detection_counts.append(float(np.interp(false_alarm_count, false_alarms, detections)))
    return max(detection_counts)


def _add_counts(counts: list[int], bins: NDArray[np.intp]) -> list[int]:
    totals: list[int] = (np.bincount(bins, minlength=len(counts)) + counts).tolist()
    return totals


def _divide(numerator: float, denominator: float) -> float | None:
    return numerator / denominator if denominator else None

"""Continues the daily exchange of surge counts and thresholds through the test period.

The cluster has stopped by then, so the report calls the device's and the coordinator's functions
itself. The evaluated devices stand for the fleet.
"""

from collections.abc import Sequence

import msgspec
import numpy as np
from numpy.typing import NDArray

from sparsefed.coordinator.state.surges import AlarmSums, compute_threshold, update_surge_report
from sparsefed.protocol.surges import (
    REPORT_DAY_COUNT,
    SurgeCounts,
    count_level_alarms,
    decode_threshold,
)
from sparsefed.units import MINUTES_PER_DAY

ROW_TYPE = np.dtype(
    [
        ("origin_day", "<i4"),
        ("outcome_day", "<i4"),
        ("probability", "<f4"),
        ("score", "<f4"),
        ("flag", "?"),
        ("is_onset", "?"),
        ("lead_seconds", "<f4"),
        ("is_test", "?"),
        ("is_sampled", "?"),
    ]
)


class SurgeRows(msgspec.Struct, frozen=True):
    """One device's outputs. With the fleet's threshold, they begin a week before the test."""

    device_id: str
    rows_per_day: float
    false_alarms_per_day: float
    uses_fleet_threshold: bool
    rows: bytes
    """Of `ROW_TYPE`, with the flags of the device's own threshold."""
    contact_delay_row_count: int = 0
    """The first rows of a day keep the earlier threshold, also a withdrawn one, until a contact."""


def replay_fleet_threshold(devices: Sequence[SurgeRows]) -> dict[str, NDArray[np.void]]:
    """Return the test rows by device ID. Each day's flags depend only on earlier days' counts."""
    tables = [(device, np.frombuffer(device.rows, ROW_TYPE).copy()) for device in devices]
    members = [pair for pair in tables if pair[0].uses_fleet_threshold]
    test_days = {day for _, rows in members for day in rows["origin_day"][rows["is_test"]].tolist()}
    for day in sorted(test_days | {day - 1 for day in test_days}):
        sums = AlarmSums()
        reports = [update_surge_report(None, _create_counts(*pair, day), day) for pair in members]
        for report in reports:
            sums.add_report(report, day)
        for (device, rows), report in zip(members, reports, strict=True):
            encoded = compute_threshold(sums.compute_curve(), sums.device_limit, report)
            if threshold := decode_threshold(encoded):
                bounds = np.searchsorted(rows["origin_day"], [day, day + 1])
                held = rows[slice(*bounds + device.contact_delay_row_count)]
                held["flag"] = held["score"] > threshold
    return {device.device_id: rows[rows["is_test"]] for device, rows in tables}


def _create_counts(device: SurgeRows, rows: NDArray[np.void], day: int) -> SurgeCounts:
    rows = rows[slice(*np.searchsorted(rows["outcome_day"], [day - REPORT_DAY_COUNT, day]))]
    emitted = rows[rows["is_test"]]
    return SurgeCounts(
        day - 1,
        round(MINUTES_PER_DAY * len(emitted) / device.rows_per_day),
        int(emitted["is_onset"].sum()),
        int((emitted["flag"] & emitted["is_onset"]).sum()),
        int((emitted["flag"] & ~emitted["is_onset"]).sum()),
        device.false_alarms_per_day,
        count_level_alarms(rows["score"][~rows["is_onset"]], len(rows) / device.rows_per_day),
    )

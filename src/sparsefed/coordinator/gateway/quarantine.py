"""Decides from a device's updates when it enters and leaves quarantine.

The result is part of the device record, and is committed with the update's verdict. It affects only
later selections, so every acknowledged update is still applied.
"""

import math
from typing import TYPE_CHECKING

import structlog
from msgspec.structs import replace

from sparsefed.coordinator.devices.records import DeviceRecord, Quarantine, Screening
from sparsefed.coordinator.gateway.decision import RequestContext

if TYPE_CHECKING:  # The operator's commands import this module, and must not load Numba.
    from sparsefed.aggregation.screening import UpdateScreen

OPERATOR_CAUSE = "operator"
QUARANTINE_SCORE = 3
"""An anomalous update adds 1 to a device's score, and any other subtracts 1."""
PROBE_PERIOD_COUNT = 8
"""After an anomalous update, a quarantined device probes in one of this many turns."""
_SAMPLED_UPDATE_COUNT = 200  # Per round, over all gateways.

_logger = structlog.get_logger()


def is_excluded(record: DeviceRecord, time: float) -> bool:
    """Return whether the device is in quarantine, and is not due for a probe update."""
    if (quarantine := record.progress.quarantine) is None:
        return False
    is_early = quarantine.probe_time is None or time < quarantine.probe_time
    return is_early or quarantine.remaining_turn_count > 0


def count_turn(record: DeviceRecord) -> DeviceRecord:
    """Return `record` after one of the device's turns has passed."""
    if (quarantine := record.progress.quarantine) is None or quarantine.remaining_turn_count == 0:
        return record
    quarantine = replace(quarantine, remaining_turn_count=quarantine.remaining_turn_count - 1)
    return record.replace_progress(quarantine=quarantine)


def is_extra_probe_due(record: DeviceRecord, time: float) -> bool:
    """Return whether a device that has no turn at `time` probes nevertheless.

    In a large fleet, its next turn can be months away. The intervals double, because at a fixed one
    the probes of all faulty devices could outnumber the updates of the group that has the turns.
    """
    quarantine = record.progress.quarantine
    if quarantine is None or quarantine.probe_time is None:
        return False
    return time - quarantine.start_time >= 2 * (quarantine.probe_time - quarantine.start_time)


def allow_probe(record: DeviceRecord) -> DeviceRecord:
    """Return the quarantined `record` with a probe in its next turn."""
    assert record.progress.quarantine is not None
    quarantine = replace(record.progress.quarantine, remaining_turn_count=0)
    return record.replace_progress(quarantine=quarantine)


def screen_update(
    context: RequestContext,
    screen: "UpdateScreen",
    record: DeviceRecord,
    payload: bytes,
    norm_share: float,
) -> DeviceRecord:
    """Return `record` after the valid update `payload`, whose norm is `norm_share` of the bound."""
    screening, quarantine = record.progress.screening or Screening(), record.progress.quarantine
    sampling_interval = math.ceil(context.view.control.plan.cohort_size / _SAMPLED_UPDATE_COUNT)
    tiers = context.view.control.plan.tiers
    relative_period = tiers[record.enrollment.tier].period_slots / tiers[min(tiers)].period_slots
    assessment = screen.assess_update(
        payload, norm_share, screening.sketch, max(sampling_interval, 1), relative_period
    )
    if assessment is None or screening.is_exempt:
        return record
    if assessment.anomaly is None:
        score = max(screening.score - 1, 0)
        quarantine = quarantine if score else None
    else:
        score = min(screening.score + 1, QUARANTINE_SCORE)
        period_seconds = context.view.schedule.get_period_seconds(record.enrollment.tier)
        probe_time = context.time + PROBE_PERIOD_COUNT * period_seconds
        if quarantine is None and score == QUARANTINE_SCORE:
            quarantine = Quarantine(context.time, assessment.anomaly, probe_time)
        if quarantine is not None:
            turn_count = PROBE_PERIOD_COUNT - 1
            quarantine = replace(quarantine, probe_time=probe_time, remaining_turn_count=turn_count)
    screening = replace(screening, score=score, sketch=assessment.sketch)
    return record.replace_progress(screening=screening, quarantine=quarantine)


def start_quarantine(record: DeviceRecord, time: float) -> DeviceRecord:
    """Return `record` in a quarantine that only `end_quarantine` ends, without an assignment."""
    start_time = record.progress.quarantine.start_time if record.progress.quarantine else time
    quarantine = Quarantine(start_time, OPERATOR_CAUSE, probe_time=None)
    return record.replace_progress(quarantine=quarantine, selected_version=None)


def end_quarantine(record: DeviceRecord, is_exempt: bool) -> DeviceRecord:
    return record.replace_progress(quarantine=None, screening=Screening(is_exempt=is_exempt))


def log_transition(previous: DeviceRecord, committed: DeviceRecord) -> None:
    if committed.progress.quarantine and not previous.progress.quarantine:
        cause = committed.progress.quarantine.cause
        _logger.warning("device_quarantined", device_id=committed.enrollment.device_id, cause=cause)
    elif previous.progress.quarantine and not committed.progress.quarantine:
        _logger.info("device_recovered", device_id=committed.enrollment.device_id)

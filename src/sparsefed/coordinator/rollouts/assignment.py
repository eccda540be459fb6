"""What one device is told to forecast with. Any gateway computes the same from the record."""

import math
import struct

import xxhash
from msgspec.structs import replace

from sparsefed.coordinator.devices.records import Enrollment, ServingReport
from sparsefed.coordinator.rollouts.records import FLEET_PIN, Rollouts
from sparsefed.protocol.messages import MAXIMUM_ERROR_PERCENT, CheckIn
from sparsefed.protocol.serving import (
    MAXIMUM_ERROR_LEVEL,
    MINIMUM_COMPARED_ROW_COUNT,
    SERVING_VERSION_CODE,
    ServingAssignment,
)

SAMPLE_SIZE = 4096
"""At most so many devices score a candidate, so a look costs the same in a fleet of any size."""

_BLOCK_INDEX = struct.Struct("<Q")


def find_pin(record: Rollouts, site: str) -> int | None:
    return record.pins.get(site, record.pins.get(FLEET_PIN))


def find_assignment(
    record: Rollouts, device_number: int, enrollment: Enrollment, agent_version: int
) -> ServingAssignment | None:
    """Return None if the device forecasts with the head."""
    if agent_version < SERVING_VERSION_CODE:
        return None
    if record.pins and (pin := find_pin(record, enrollment.site)) is not None:
        return ServingAssignment(pin)
    if (rollout := record.running) is None:
        return None if record.serving_version is None else ServingAssignment(record.serving_version)
    # The number varies the first users between rollouts. Within one, a step only adds devices.
    unit_id = enrollment.unit_id or enrollment.device_id.encode()
    unit_hash = xxhash.xxh3_64_intdigest(unit_id, rollout.number)
    stride = rollout.sample_stride
    return ServingAssignment(
        rollout.baseline_version,
        rollout.candidate_version,
        uses_candidate=100 * unit_hash < rollout.percent * 2**64,
        scores_candidate=device_number
        == _draw_number(device_number // stride, stride, rollout.number),
    )


def list_held_versions(assignment: ServingAssignment | None, shell_version: int) -> tuple[int, ...]:
    """Return the versions that the device needs beside the head, in the order of their urgency."""
    if assignment is None:
        return ()
    candidate_version = assignment.candidate_version or 0
    is_needed = assignment.uses_candidate or assignment.scores_candidate
    if candidate_version < shell_version and not is_needed:
        candidate_version = 0  # It would cost a download, which an abort makes useless.
    return tuple(dict.fromkeys(filter(None, (assignment.version, candidate_version))))


def choose_sample_stride(device_count: int) -> int:
    return max(math.ceil(device_count / SAMPLE_SIZE), 1)


def list_sample(device_count: int, stride: int, rollout_number: int) -> list[int]:
    """Return one device number of each block of `stride`. A growing fleet at most doubles it."""
    blocks = range(min(math.ceil(device_count / stride), 2 * SAMPLE_SIZE))
    numbers = (_draw_number(block, stride, rollout_number) for block in blocks)
    return [number for number in numbers if number < device_count]


def update_serving_report(
    report: ServingReport | None, check_in: CheckIn, record: Rollouts
) -> ServingReport | None:
    """Keep the newest valid comparison of the running rollout."""
    if check_in.serving_version is None:
        return None
    version, comparison, rollout = check_in.serving_version, check_in.comparison, record.running
    if rollout is None:
        return ServingReport(version)
    if (
        comparison is not None
        and comparison.version == rollout.baseline_version
        and comparison.candidate_version == rollout.candidate_version
        and comparison.row_count >= MINIMUM_COMPARED_ROW_COUNT
    ):
        day_percent = comparison.day_error_percent
        return ServingReport(
            version,
            rollout.number,
            comparison.row_count,
            min(comparison.error_percent, MAXIMUM_ERROR_PERCENT),
            comparison.added_congested_rows - comparison.removed_congested_rows,
            comparison.added_false_alarms - comparison.removed_false_alarms,
            min(comparison.error_level, MAXIMUM_ERROR_LEVEL),
            None if day_percent is None else min(day_percent, MAXIMUM_ERROR_PERCENT),
            min(comparison.day_error_level, MAXIMUM_ERROR_LEVEL),
        )
    is_current = report is not None and report.rollout_number == rollout.number
    return replace(report, version=version) if report and is_current else ServingReport(version)


def _draw_number(block: int, stride: int, seed: int) -> int:
    return block * stride + xxhash.xxh3_64_intdigest(_BLOCK_INDEX.pack(block), seed) % stride

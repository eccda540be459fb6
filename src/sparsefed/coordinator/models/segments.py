"""The updates that are staged on a version."""

from sparsefed.coordinator.devices.log import RecordLog
from sparsefed.coordinator.models.records import Segment

Segments = dict[str, Segment]
"""By metadata key, which names the base version. The value of a key never changes."""


async def select_accepted(
    log: RecordLog, stored: Segments, needs_witness: bool = False
) -> Segments:
    """Return the acknowledged updates of `stored`. Every reader of segments needs this."""
    batch_ids = [segment.batch_id for segment in stored.values() if segment.batch_id]
    outcomes = await log.read_outcomes(batch_ids)
    if needs_witness:
        await log.confirm_outcomes(batch_ids, outcomes)
    lost_numbers, accepted = dict(zip(batch_ids, outcomes, strict=True)), Segments()
    for key, segment in stored.items():
        updates = segment.updates
        if lost := set(lost_numbers.get(segment.batch_id, ())):
            updates = [update for update in updates if update.device_number not in lost]
        if updates:
            accepted[key] = Segment(segment.blob, updates) if segment.batch_id else segment
    return accepted


def count_updates(segments: Segments) -> int:
    return sum(len(segment.updates) for segment in segments.values())


def count_bytes(segments: Segments) -> int:
    return sum(segment.blob.size for segment in segments.values())

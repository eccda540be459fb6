"""Commits a batch of decisions in one metadata transaction.

The transaction compares each device's record and the settings. If it stages updates, it also
compares the open head and the replicas of their segment. A write whose comparison has failed is
dropped, and the others are tried again with the same segment.
"""

from collections.abc import Callable, Sequence
from typing import NamedTuple

from sparsefed.coordinator.devices.keys import get_device_key
from sparsefed.coordinator.devices.store import StoredDevice
from sparsefed.coordinator.models.live_blobs import SEGMENT_KIND
from sparsefed.coordinator.models.records import (
    Segment,
    StagedUpdate,
)
from sparsefed.coordinator.models.versions import join_payloads, list_payload_offsets
from sparsefed.coordinator.state.context import CoordinatorContext
from sparsefed.coordinator.state.transactions import (
    Transaction,
)
from sparsefed.protocol.messages import UpdateHeader
from sparsefed.storage.blobs import BlobPointer, BlobUnavailableError


class RecordWrite(NamedTuple):
    device: StoredDevice
    settings_revision: int
    """Of the settings on which the decision was based."""


class UpdateWrite(NamedTuple):
    write: RecordWrite
    head_revision: int
    """Of the open head on which the decision was based."""
    header: UpdateHeader
    payload: bytes
    scheduled_slot: int | None


Write = RecordWrite | UpdateWrite


class _WrittenSegment(NamedTuple):
    base_version: int
    blob: BlobPointer
    updates: dict[int, StagedUpdate]
    """By device number."""
    comparisons: dict[str, int]


async def commit_writes(
    context: CoordinatorContext, writes: Sequence[Write], report_failover: Callable[[], None]
) -> list[bool | BlobUnavailableError]:
    """Make the payloads durable, then stage them and write all records atomically.

    Return for each write whether it was committed. If not, its request is decided again.
    After a call of `report_failover`, a write may have committed although its result is False.
    """
    settings_revision = max(_get_record_write(write).settings_revision for write in writes)
    selected = {
        record.device.number: write
        for write in writes
        if (record := _get_record_write(write)).settings_revision == settings_revision
    }
    devices = [write.device for write in selected.values() if isinstance(write, RecordWrite)]
    updates = [write for write in selected.values() if isinstance(write, UpdateWrite)]
    segment = None
    results: dict[int, bool | BlobUnavailableError] = {}
    if updates:
        head_revision = max(update.head_revision for update in updates)
        updates = [update for update in updates if update.head_revision == head_revision]
        try:
            segment = await _write_segment(context, updates)
            devices += [update.write.device for update in updates]
        except BlobUnavailableError as error:
            results = dict.fromkeys(map(id, updates), error)
    while devices:
        transaction = _create_transaction(context, devices, segment)
        transaction.compare_revision(context.fleet.settings, settings_revision)
        # A new decision would write the segment again, and on a slow disk cause another election.
        if await transaction.commit_across_failovers(context.metadata, report_failover):
            break
        devices = await _drop_conflicts(context, devices, segment)
    for device in devices:
        results[id(selected[device.number])] = True
    return [results.get(id(write), False) for write in writes]


def _get_record_write(write: Write) -> RecordWrite:
    return write.write if isinstance(write, UpdateWrite) else write


async def _write_segment(
    context: CoordinatorContext, updates: Sequence[UpdateWrite]
) -> _WrittenSegment:
    base_version, payloads = updates[0].header.base_version, [update.payload for update in updates]
    blob = await context.write_blob(SEGMENT_KIND, base_version, join_payloads(payloads))
    offsets = list_payload_offsets(list(map(len, payloads)))
    staged = {
        update.write.device.number: StagedUpdate(
            device_number=update.write.device.number,
            sequence=update.header.sequence,
            digest=update.header.digest,
            shell_count=update.header.shell_count,
            scheduled_slot=update.scheduled_slot,
            offset=offset,
            size=len(update.payload),
        )
        for update, offset in zip(updates, offsets, strict=False)
    }
    comparisons = {context.model.head.key: updates[0].head_revision} | blob.get_comparisons()
    return _WrittenSegment(base_version, blob, staged, comparisons)


def _create_transaction(
    context: CoordinatorContext, devices: Sequence[StoredDevice], segment: _WrittenSegment | None
) -> Transaction:
    context.devices.set_records(transaction := Transaction(), devices)
    numbers = [device.number for device in devices]
    if segment and (staged := [segment.updates[n] for n in numbers if n in segment.updates]):
        transaction.comparisons |= segment.comparisons
        context.model.add_segment(transaction, segment.base_version, Segment(segment.blob, staged))
    return transaction


async def _drop_conflicts(
    context: CoordinatorContext, devices: list[StoredDevice], segment: _WrittenSegment | None
) -> list[StoredDevice]:
    """Return the `devices` that can be tried again after a failed transaction: always fewer."""
    keys = [get_device_key(device.number) for device in devices]
    entries = await context.metadata.read([*keys, *(segment.comparisons if segment else ())])
    revisions = [entry.revision if entry else 0 for entry in entries]
    remaining = [
        device
        for device, revision in zip(devices, revisions, strict=False)
        if device.revision == revision
    ]
    if segment and revisions[len(keys) :] != list(segment.comparisons.values()):
        remaining = [device for device in remaining if device.number not in segment.updates]
    return remaining if len(remaining) < len(devices) else []

"""Commits a batch of decisions in one metadata transaction."""

from collections.abc import Callable, Sequence
from functools import partial
from typing import NamedTuple

from sparsefed.coordinator.devices.records import DeviceRecord, encode_record
from sparsefed.coordinator.state.context import CoordinatorContext
from sparsefed.coordinator.state.records import (
    HEAD_KEY,
    Control,
    Segment,
    StagedUpdate,
    encode_value,
    get_device_key,
    get_segment_prefix,
)
from sparsefed.coordinator.state.transactions import ControlCondition, transact_under_control
from sparsefed.coordinator.state.versions import join_payloads, list_payload_offsets
from sparsefed.protocol.messages import UpdateHeader
from sparsefed.storage.blobs import BlobPointer, BlobStore, BlobUnavailableError
from sparsefed.storage.metadata import MetadataStore

SEGMENT_KIND = "segment"


class RecordWrite(NamedTuple):
    device_number: int
    revision: int
    """Of the record on which the decision was based."""
    record: DeviceRecord
    control: Control
    """The control record on which the decision was based."""
    control_revision: int


class UpdateWrite(NamedTuple):
    write: RecordWrite
    head_revision: int
    """Of the open head on which the decision was based."""
    header: UpdateHeader
    payload: bytes
    scheduled_slot: int | None


Write = RecordWrite | UpdateWrite


class _WrittenSegment(NamedTuple):
    blob: BlobPointer
    updates: dict[int, StagedUpdate]
    """By device number."""
    key_prefix: str
    comparisons: dict[str, int]


async def commit_writes(
    context: CoordinatorContext, writes: Sequence[Write], report_failover: Callable[[], None]
) -> list[bool | BlobUnavailableError]:
    """Make the payloads durable, then stage them and write all records atomically.

    Return for each write whether it was committed. If not, its request is decided again.
    After a call of `report_failover`, a write may have committed although its result is False.
    """
    newest = max(map(_get_record_write, writes), key=lambda write: write.control_revision)
    condition = ControlCondition(
        newest.control_revision, partial(_has_same_settings, newest.control)
    )
    selected = {
        record.device_number: write
        for write in writes
        if condition.is_met_by((record := _get_record_write(write)).control)
    }
    records = [write for write in selected.values() if isinstance(write, RecordWrite)]
    updates = [write for write in selected.values() if isinstance(write, UpdateWrite)]
    segment = None
    results: dict[int, bool | BlobUnavailableError] = {}
    if updates:
        head_revision = max(update.head_revision for update in updates)
        updates = [update for update in updates if update.head_revision == head_revision]
        try:
            segment = await _write_segment(context.blobs, updates)
            records += [update.write for update in updates]
        except BlobUnavailableError as error:
            results = dict.fromkeys(map(id, updates), error)
    committed = await _commit_records(
        context.metadata, condition, records, segment, report_failover
    )
    for record in committed:
        results[id(selected[record.device_number])] = True
    return [results.get(id(write), False) for write in writes]


def _get_record_write(write: Write) -> RecordWrite:
    return write.write if isinstance(write, UpdateWrite) else write


def _has_same_settings(control: Control, other: Control) -> bool:
    return (control.settings, control.sites_digest) == (other.settings, other.sites_digest)


async def _write_segment(blobs: BlobStore, updates: Sequence[UpdateWrite]) -> _WrittenSegment:
    base_version, payloads = updates[0].header.base_version, [update.payload for update in updates]
    blob = await blobs.write(SEGMENT_KIND, base_version, join_payloads(payloads))
    offsets = list_payload_offsets(list(map(len, payloads)))
    staged = {
        update.write.device_number: StagedUpdate(
            device_number=update.write.device_number,
            sequence=update.header.sequence,
            digest=update.header.digest,
            shell_count=update.header.shell_count,
            scheduled_slot=update.scheduled_slot,
            offset=offset,
            size=len(update.payload),
        )
        for update, offset in zip(updates, offsets, strict=False)
    }
    comparisons = {HEAD_KEY: updates[0].head_revision} | blob.get_comparisons()
    return _WrittenSegment(blob, staged, get_segment_prefix(base_version), comparisons)


async def _commit_records(
    metadata: MetadataStore,
    condition: ControlCondition,
    writes: list[RecordWrite],
    segment: _WrittenSegment | None,
    report_failover: Callable[[], None],
) -> list[RecordWrite]:
    """Return the `writes` that were committed, together with their updates in `segment`."""
    while writes:
        comparisons, puts = _get_comparisons(writes), _get_puts(writes)
        numbers = [write.device_number for write in writes]
        if segment and (staged := [segment.updates[n] for n in numbers if n in segment.updates]):
            # A device has one acknowledged update per version, so its number makes the key unique.
            key = f"{segment.key_prefix}{staged[0].device_number}"
            comparisons |= segment.comparisons | {key: 0}
            puts[key] = encode_value(Segment(segment.blob, staged))
        # A new decision would write the segment again, and on a slow disk cause another election.
        if await transact_under_control(
            metadata, condition, comparisons, puts, (), report_failover
        ):
            break
        writes = await _drop_conflicts(metadata, writes, segment)
    return writes


async def _drop_conflicts(
    metadata: MetadataStore, writes: list[RecordWrite], segment: _WrittenSegment | None
) -> list[RecordWrite]:
    """Return the `writes` that can be tried again after a failed transaction: always fewer."""
    keys = [get_device_key(write.device_number) for write in writes]
    entries = await metadata.read([*keys, *(segment.comparisons if segment else ())])
    revisions = [entry.revision if entry else 0 for entry in entries]
    remaining = [
        write
        for write, revision in zip(writes, revisions, strict=False)
        if write.revision == revision
    ]
    if segment and revisions[len(keys) :] != list(segment.comparisons.values()):
        remaining = [write for write in remaining if write.device_number not in segment.updates]
    return remaining if len(remaining) < len(writes) else []


def _get_comparisons(writes: Sequence[RecordWrite]) -> dict[str, int]:
    return {get_device_key(write.device_number): write.revision for write in writes}


def _get_puts(writes: Sequence[RecordWrite]) -> dict[str, bytes]:
    return {get_device_key(write.device_number): encode_record(write.record) for write in writes}

"""Commits a batch of decisions in one metadata transaction."""

from collections.abc import Sequence
from typing import NamedTuple

from sparsefed.coordinator.state.context import CoordinatorContext
from sparsefed.coordinator.state.records import (
    HEAD_KEY,
    DeviceRecord,
    Segment,
    StagedUpdate,
    encode_value,
    get_device_key,
    get_segment_prefix,
)
from sparsefed.coordinator.state.versions import join_payloads, list_payload_offsets
from sparsefed.protocol.messages import UpdateHeader
from sparsefed.storage.blobs import BlobPointer
from sparsefed.storage.metadata import MetadataStore

SEGMENT_KIND = "segment"


class RecordWrite(NamedTuple):
    device_number: int
    revision: int
    """Of the record on which the decision was based."""
    record: DeviceRecord


class UpdateWrite(NamedTuple):
    write: RecordWrite
    head_revision: int
    """Of the open head on which the decision was based."""
    header: UpdateHeader
    payload: bytes
    scheduled_slot: int | None


async def commit_records(metadata: MetadataStore, writes: Sequence[RecordWrite]) -> list[bool]:
    """Return for each write whether it was committed. If not, its request is decided again."""
    indices = _select_one_per_device(writes)
    while indices:
        selected = [writes[index] for index in indices]
        if await metadata.transact(_get_comparisons(selected), _get_puts(selected)):
            break
        indices = await _drop_conflicts(metadata, writes, indices, {})
    return _create_mask(indices, len(writes))


async def commit_updates(context: CoordinatorContext, updates: Sequence[UpdateWrite]) -> list[bool]:
    """Make the payloads durable, then stage them and write their verdicts atomically."""
    newest = max(updates, key=lambda update: update.head_revision)
    base_version = newest.header.base_version
    writes = [update.write for update in updates]
    indices = [
        index
        for index in _select_one_per_device(writes)
        if updates[index].head_revision == newest.head_revision
    ]
    payloads = [updates[index].payload for index in indices]
    offsets = dict(zip(indices, list_payload_offsets(list(map(len, payloads))), strict=False))
    blob = await context.blobs.write(SEGMENT_KIND, base_version, join_payloads(payloads))
    shared_comparisons = {HEAD_KEY: newest.head_revision} | blob.get_comparisons()
    while indices:
        selected = [writes[index] for index in indices]
        # A device has one acknowledged update per version, so its number makes the key unique.
        key = f"{get_segment_prefix(base_version)}{selected[0].device_number}"
        segment = _create_segment(blob, [(updates[index], offsets[index]) for index in indices])
        comparisons = _get_comparisons(selected) | shared_comparisons | {key: 0}
        puts = _get_puts(selected) | {key: encode_value(segment)}
        if await context.metadata.transact(comparisons, puts):
            break
        indices = await _drop_conflicts(context.metadata, writes, indices, shared_comparisons)
    return _create_mask(indices, len(updates))


def _create_segment(blob: BlobPointer, updates: list[tuple[UpdateWrite, int]]) -> Segment:
    staged = [
        StagedUpdate(
            device_number=update.write.device_number,
            sequence=update.header.sequence,
            digest=update.header.digest,
            shell_count=update.header.shell_count,
            scheduled_slot=update.scheduled_slot,
            offset=offset,
            size=len(update.payload),
        )
        for update, offset in updates
    ]
    return Segment(blob, staged)


def _select_one_per_device(writes: Sequence[RecordWrite]) -> list[int]:
    return list({write.device_number: index for index, write in enumerate(writes)}.values())


async def _drop_conflicts(
    metadata: MetadataStore,
    writes: Sequence[RecordWrite],
    indices: list[int],
    shared_comparisons: dict[str, int],
) -> list[int]:
    """Return the `indices` that can be tried again after a failed transaction: always fewer."""
    keys = [get_device_key(writes[index].device_number) for index in indices]
    entries = await metadata.read([*keys, *shared_comparisons])
    revisions = [entry.revision if entry else 0 for entry in entries]
    if revisions[len(keys) :] != list(shared_comparisons.values()):
        return []
    unchanged = [
        index
        for index, revision in zip(indices, revisions, strict=False)
        if writes[index].revision == revision
    ]
    return unchanged if len(unchanged) < len(indices) else []


def _get_comparisons(writes: Sequence[RecordWrite]) -> dict[str, int]:
    return {get_device_key(write.device_number): write.revision for write in writes}


def _get_puts(writes: Sequence[RecordWrite]) -> dict[str, bytes]:
    return {get_device_key(write.device_number): encode_value(write.record) for write in writes}


def _create_mask(indices: list[int], size: int) -> list[bool]:
    selected = set(indices)
    return [index in selected for index in range(size)]

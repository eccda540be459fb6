"""Commits a batch of decisions as one entry of the record log.

The transaction compares the settings. If it stages updates, it also compares the open head and the
replicas of their segment. The log compares each device's record when it applies the entry.
"""

import asyncio
from collections.abc import Callable, Mapping, Sequence
from typing import NamedTuple

from sparsefed.coordinator.devices.log import Batch
from sparsefed.coordinator.devices.store import StoredDevice, create_rows
from sparsefed.coordinator.models.live_blobs import SEGMENT_KIND
from sparsefed.coordinator.models.records import Segment, StagedUpdate
from sparsefed.coordinator.models.versions import join_payloads, list_payload_offsets
from sparsefed.coordinator.state.context import CoordinatorContext
from sparsefed.coordinator.state.transactions import Transaction
from sparsefed.protocol.messages import UpdateHeader
from sparsefed.storage.blobs import BlobPointer, BlobUnavailableError


class RecordWrite(NamedTuple):
    device: StoredDevice
    settings_revision: int
    """Of the settings on which the decision was based."""
    comparisons: Mapping[str, int] = {}
    """The revisions of further keys on which it was based."""


class UpdateWrite(NamedTuple):
    write: RecordWrite
    head_revision: int
    """Of the open head on which the decision was based."""
    header: UpdateHeader
    payload: bytes
    scheduled_slot: int | None


Write = RecordWrite | UpdateWrite


async def commit_writes(
    context: CoordinatorContext, writes: Sequence[Write], report_failover: Callable[[], None]
) -> list[bool | BlobUnavailableError]:
    """Make the payloads and the records durable, and append them to the log.

    Return for each write whether it has taken effect. If not, its request is decided again.
    After a call of `report_failover`, a write may have done so although its result is False.
    """
    settings_revision = max(_get_record_write(write).settings_revision for write in writes)
    selected = {
        record.device.number: write
        for write in writes
        if (record := _get_record_write(write)).settings_revision == settings_revision
    }.values()
    records = [write for write in selected if isinstance(write, RecordWrite)]
    updates = [write for write in selected if isinstance(write, UpdateWrite)]
    head_revision = max((update.head_revision for update in updates), default=0)
    updates = [update for update in updates if update.head_revision == head_revision]
    results: dict[int, bool | BlobUnavailableError] = {}

    async def commit_group(updates: list[UpdateWrite]) -> bool:
        group: list[Write] = [*records, *updates]
        try:
            lost_numbers = await _append_writes(context, group, updates, report_failover)
        except BlobUnavailableError as error:
            results.update(dict.fromkeys(map(id, updates or records), error))
            return False
        if lost_numbers is None:
            return False
        for write in group:
            results[id(write)] = _get_record_write(write).device.number not in lost_numbers
        return True

    # The records without an update need neither the open head nor the segment.
    if not (updates and await commit_group(updates)) and records:
        await commit_group([])
    return [results.get(id(write), False) for write in writes]


def _get_record_write(write: Write) -> RecordWrite:
    return write.write if isinstance(write, UpdateWrite) else write


async def _append_writes(
    context: CoordinatorContext,
    writes: Sequence[Write],
    updates: Sequence[UpdateWrite],
    report_failover: Callable[[], None],
) -> list[int] | None:
    """`updates` are those among `writes`."""
    records, transaction = list(map(_get_record_write, writes)), Transaction()
    transaction.compare_revision(context.fleet.settings, records[0].settings_revision)
    for record in records:
        transaction.compare_oldest(record.comparisons)
    preparation = context.log.prepare_batch(create_rows([record.device for record in records]))
    if updates:
        version, payloads = updates[0].header.base_version, [item.payload for item in updates]
        segment_write = context.write_blob(SEGMENT_KIND, version, join_payloads(payloads))
        batch, blob = await asyncio.gather(preparation, segment_write)
        transaction.compare_oldest({context.model.head.key: updates[0].head_revision})
        context.model.add_segment(transaction, version, _create_segment(batch, blob, updates))
    else:
        batch = await preparation

    async def commit(attempt: Transaction) -> bool:
        # A new decision would write the blobs again, and on a slow disk cause another election.
        return await attempt.commit_across_failovers(context.metadata, report_failover)

    return await context.log.append_batch(batch, transaction, commit)


def _create_segment(batch: Batch, blob: BlobPointer, updates: Sequence[UpdateWrite]) -> Segment:
    offsets = list_payload_offsets([len(update.payload) for update in updates])
    staged = [
        StagedUpdate(
            device_number=update.write.device.number,
            sequence=update.header.sequence,
            digest=update.header.digest,
            shell_count=update.header.shell_count,
            scheduled_slot=update.scheduled_slot,
            offset=offset,
            size=len(update.payload),
        )
        for update, offset in zip(updates, offsets, strict=False)
    ]
    return Segment(blob, staged, batch.batch_id)

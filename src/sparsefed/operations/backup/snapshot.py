"""Fixes the contents of a backup, while rounds continue."""

import asyncio
from collections.abc import Mapping, Sequence
from typing import NamedTuple

from msgspec.structs import replace

from sparsefed.coordinator.devices.records import Receipt
from sparsefed.coordinator.models.blob_holds import (
    LOST_HOLD_MESSAGE,
    add_hold,
    delete_hold,
    read_hold,
    renew_hold,
)
from sparsefed.coordinator.models.keys import SEGMENT_PREFIX, get_segment_prefix, get_version_key
from sparsefed.coordinator.models.live_blobs import (
    SEGMENT_KIND,
    compute_watermarks,
    get_final_watermarks,
    list_required_blobs,
    qualify_watermarks,
)
from sparsefed.coordinator.models.records import BlobHold, Segment, StagedUpdate, VersionRecord
from sparsefed.coordinator.models.segments import select_accepted
from sparsefed.coordinator.models.store import ModelStore
from sparsefed.coordinator.models.version_archive import read_archives
from sparsefed.coordinator.state import records
from sparsefed.coordinator.state.cluster_secrets import read_secrets
from sparsefed.coordinator.state.context import CoordinatorContext
from sparsefed.coordinator.state.model_contexts import load_context, read_registry
from sparsefed.coordinator.state.schema import (
    BackupPolicy,
    SnapshotGroup,
    list_keys,
    select_values,
)
from sparsefed.coordinator.state.transactions import RecordQuery, Transaction
from sparsefed.coordinator.state.view import ClusterView, read_view, read_view_with
from sparsefed.errors import InputError
from sparsefed.operations.backup.messages import (
    BackupContents,
    BackupHeader,
    ReceiptBatch,
    compute_credential_digest,
)
from sparsefed.operations.node import NodeInterface
from sparsefed.protocol.messages import Verdict
from sparsefed.storage.blobs import BlobPointer, is_garbage
from sparsefed.storage.metadata import get_prefix_end, scan_pages
from sparsefed.version import VERSION_CODE

_PAGE_SIZE = 512  # A segment has several kilobytes.

Updates = dict[int, list[StagedUpdate]]
"""By base version, in increasing order."""


class _ModelContents(NamedTuple):
    view: ClusterView
    values: dict[str, bytes]
    """By the complete key."""
    pointers: list[BlobPointer]
    receipts: ReceiptBatch


async def begin_backup(context: CoordinatorContext, backup_id: str) -> int:
    """Hold all blobs and segments from now on. Return the default model's `start_version`.

    One transaction creates the holds of all models, so a repeated or delayed call changes nothing.
    """
    while (hold := await read_hold(context.model, backup_id)) is None:
        transaction, view = Transaction(), await read_view(context)
        transaction.compare_revision(context.fleet.settings, view.revisions.settings)
        models = [await load_context(context, item) for item in view.control.models.list_ids()]
        await asyncio.gather(*(_add_model_hold(transaction, item, backup_id) for item in models))
        await transaction.commit(context.metadata)
    return hold.start_version


async def renew_holds(context: CoordinatorContext, backup_id: str) -> bool:
    """Return False if one has expired."""
    is_held = await renew_hold(context.model, backup_id, (await read_view(context)).head.version)
    for added in await _list_added_contexts(context):
        while await read_hold(added.model, backup_id) is None:
            # It was added during the backup, so the records may lack any of its receipts.
            await _add_model_hold(transaction := Transaction(), added, backup_id, start_version=0)
            await added.model.commit_unless_removed(transaction)
        is_held &= await renew_hold(added.model, backup_id, (await read_view(added)).head.version)
    return is_held


async def delete_holds(context: CoordinatorContext, backup_id: str) -> None:
    for model_id in (await read_registry(context.metadata)).list_ids():
        await delete_hold(ModelStore(context.metadata, model_id), backup_id)


async def check_models_exist(context: CoordinatorContext, pointers: Sequence[BlobPointer]) -> None:
    """Raise InputError if one of `pointers` is of a removed model, whose holds are deleted too."""
    for model_id in (await read_registry(context.metadata)).list_removed_ids():
        watermarks = get_final_watermarks(model_id)
        if any(is_garbage(pointer.key, watermarks) for pointer in pointers):
            raise InputError(
                "'sparsefed remove-model' removed a model during the backup; repeat it"
            )


async def read_contents(
    context: CoordinatorContext, node: NodeInterface, backup_id: str, start_version: int
) -> BackupContents:
    """Return the state at the current heads, with the acknowledgements since the backup began."""
    if (hold := await read_hold(context.model, backup_id)) and hold.start_version != start_version:
        raise InputError(LOST_HOLD_MESSAGE)  # A delayed first request has replaced expired holds.
    while True:
        models = [await _read_model(context, start_version)]
        for model in (view := models[0].view).control.models.added:
            added = await load_context(context, model.model_id)
            hold = await read_hold(added.model, backup_id)
            models.append(await _read_model(added, hold.start_version if hold else 0))
        # The settings in the header include those of every model.
        if len({item.view.revisions.settings for item in models}) == 1:
            break
    values = {key: value for item in models for key, value in item.values.items()}
    # In this order, the digest is of every secret that a device record or `configuration` names.
    configuration = replace(await node.read_configuration_state(), backup_time=view.time)
    secret = (await read_secrets(context)).current
    digest = compute_credential_digest(secret, node.device_authority_certificate)
    header_values = select_values(values, BackupPolicy.HEADER)
    return BackupContents(
        BackupHeader(backup_id, view.time, digest, header_values, configuration, VERSION_CODE),
        select_values(values, BackupPolicy.COPIED),
        list({pointer.key: pointer for item in models for pointer in item.pointers}.values()),
        [item.receipts for item in models],
    )


async def _list_added_contexts(context: CoordinatorContext) -> list[CoordinatorContext]:
    registry = await read_registry(context.metadata)
    return [await load_context(context, model.model_id) for model in registry.added]


async def _add_model_hold(
    transaction: Transaction,
    context: CoordinatorContext,
    backup_id: str,
    start_version: int | None = None,
) -> None:
    """`start_version` defaults to the head's version.

    `transaction` fails after a publication, so whoever has missed the hold deletes nothing from
    that version on.
    """
    view, values = await _read_head_values(context)
    version = view.head.version
    # Without the other holds: theirs would outlast their expiry in this one.
    watermarks = qualify_watermarks(context.model_id, compute_watermarks(values))
    hold = BlobHold(version, watermarks, version if start_version is None else start_version)
    transaction.compare_revision(context.model.query_version(version + 1), 0)
    await add_hold(transaction, context.model, backup_id, hold)


async def _read_model(context: CoordinatorContext, start_version: int) -> _ModelContents:
    view, values = await _read_snapshot(context)
    watermarks, model_id = compute_watermarks(values), context.model_id
    values = await _filter_segments(context, values, min(start_version, watermarks[SEGMENT_KIND]))
    updates = list_updates(values, start_version, view.head.version)
    if (expired_version := find_incomplete_version(values, updates)) is not None:
        raise InputError(f"the backup stalled until version {expired_version} expired; repeat it")
    first_segment_key = get_segment_prefix(watermarks[SEGMENT_KIND])
    receipts = {
        item.device_number: Receipt(item.sequence, item.digest, version, Verdict.ACKNOWLEDGED)
        for version, items in updates.items()
        for item in items
    }
    return _ModelContents(
        view,
        {
            context.model.key_prefix + key: value
            for key, value in values.items()
            if not SEGMENT_PREFIX <= key < first_segment_key
        },
        list_required_blobs(values, qualify_watermarks(model_id, watermarks)),
        ReceiptBatch(receipts, model_id),
    )


async def _filter_segments(
    context: CoordinatorContext, values: dict[str, bytes], first_version: int
) -> dict[str, bytes]:
    """Keep only the accepted updates from `first_version` on, because a backup has no log."""
    first_key = get_segment_prefix(first_version)
    others = {key: value for key, value in values.items() if not key.startswith(SEGMENT_PREFIX)}
    segments = {
        key: records.decode_value(Segment, value)
        for key, value in values.items()
        if key not in others and key >= first_key
    }
    accepted = await select_accepted(context.log, segments, needs_witness=True)
    # Their blobs are downloaded first, because they expire first.
    return {key: records.encode_value(segment) for key, segment in accepted.items()} | others


def list_updates(values: Mapping[str, bytes], first_version: int, head_version: int) -> Updates:
    updates: Updates = {version: [] for version in range(first_version, head_version + 1)}
    for key, value in values.items():
        if key.startswith(SEGMENT_PREFIX) and (version := int(key.split("/")[1])) in updates:
            updates[version] += records.decode_value(Segment, value).updates
    return updates


def find_incomplete_version(values: Mapping[str, bytes], updates: Updates) -> int | None:
    """Return a version whose successor in `values` was built from other than its `updates`."""
    for version, items in updates.items():
        if value := values.get(get_version_key(version + 1)):
            successor = records.decode_value(VersionRecord, value)
            if successor.update_counts[0] != len(items):
                return version
    return None


async def _read_head_values(context: CoordinatorContext) -> tuple[ClusterView, dict[str, bytes]]:
    prefix, keys = context.model.key_prefix, list_keys(SnapshotGroup.HEAD)
    queries = [RecordQuery(prefix + key, lambda entry: entry) for key in keys]
    view, results = await read_view_with(context, queries)
    entries = filter(None, map(results.get_result, queries))
    return view, {entry.key.removeprefix(prefix): entry.value for entry in entries}


async def _read_snapshot(context: CoordinatorContext) -> tuple[ClusterView, dict[str, bytes]]:
    """A segment that arrives meanwhile may be included or not, because it brings its receipts."""
    metadata, prefix = context.metadata, context.model.key_prefix
    while True:
        archives = await read_archives(context.model)
        view, values = await _read_head_values(context)
        ranges = [
            (prefix + key, f"{prefix}{key}{view.head.version + 1:010}")
            for key in list_keys(SnapshotGroup.VERSIONS)
        ]
        ranges += [
            (prefix + key, get_prefix_end(prefix + key)) for key in list_keys(SnapshotGroup.DAYS)
        ]
        for key_range in ranges:
            async for page in scan_pages(metadata, key_range, _PAGE_SIZE):
                values |= {entry.key.removeprefix(prefix): entry.value for entry in page}
        # A publication that moves the retention window deletes the oldest snapshot, and a new
        # archive deletes version records.
        is_same_window = (await read_view(context)).head.oldest_version == view.head.oldest_version
        if is_same_window and await read_archives(context.model) == archives:
            return view, values

"""Fixes the contents of a backup, while rounds continue."""

from collections.abc import Mapping

from msgspec.structs import replace

from sparsefed.coordinator.devices.records import Receipt
from sparsefed.coordinator.models.blob_holds import create_hold
from sparsefed.coordinator.models.keys import SEGMENT_PREFIX, get_segment_prefix, get_version_key
from sparsefed.coordinator.models.live_blobs import (
    SEGMENT_KIND,
    compute_watermarks,
    list_live_blobs,
    list_required_blobs,
)
from sparsefed.coordinator.models.records import BlobHold, Segment, StagedUpdate, VersionRecord
from sparsefed.coordinator.models.segments import select_accepted
from sparsefed.coordinator.models.version_archive import read_archives
from sparsefed.coordinator.state import records
from sparsefed.coordinator.state.cluster_secrets import read_secrets
from sparsefed.coordinator.state.context import CoordinatorContext
from sparsefed.coordinator.state.schema import (
    BackupPolicy,
    SnapshotGroup,
    list_keys,
    select_values,
)
from sparsefed.coordinator.state.transactions import RecordQuery
from sparsefed.coordinator.state.view import ClusterView, read_view, read_view_with
from sparsefed.errors import InputError
from sparsefed.operations.backup.messages import (
    BackupContents,
    BackupHeader,
    compute_credential_digest,
)
from sparsefed.operations.node import NodeInterface
from sparsefed.protocol.messages import Verdict
from sparsefed.storage.metadata import scan_pages
from sparsefed.version import VERSION_CODE

_PAGE_SIZE = 512  # A segment has several kilobytes.

Updates = dict[int, list[StagedUpdate]]
"""By base version, in increasing order."""


async def begin_backup(context: CoordinatorContext, backup_id: str) -> int:
    """Hold all blobs and segments from now on. Return the head's version."""
    version = (await read_view(context)).head.version
    watermarks, _ = await list_live_blobs(context.model)
    await create_hold(context.model, backup_id, BlobHold(version, watermarks))
    return (await read_view(context)).head.version


async def read_contents(
    context: CoordinatorContext, node: NodeInterface, backup_id: str, start_version: int
) -> BackupContents:
    """Return the state at the current head, with the acknowledgements since `start_version`."""
    view, values = await _read_snapshot(context)
    watermarks = compute_watermarks(values)
    values = await _filter_segments(context, values, min(start_version, watermarks[SEGMENT_KIND]))
    updates = list_updates(values, start_version, view.head.version)
    if (expired_version := find_incomplete_version(values, updates)) is not None:
        raise InputError(f"the backup stalled until version {expired_version} expired; repeat it")
    # In this order, the digest is of every secret that a device record or `configuration` names.
    configuration = replace(await node.read_configuration_state(), backup_time=view.time)
    secret = (await read_secrets(context)).current
    digest = compute_credential_digest(secret, node.device_authority_certificate)
    header_values = select_values(values, BackupPolicy.HEADER)
    first_segment_key = get_segment_prefix(watermarks[SEGMENT_KIND])
    return BackupContents(
        BackupHeader(backup_id, view.time, digest, header_values, configuration, VERSION_CODE),
        {
            key: value
            for key, value in select_values(values, BackupPolicy.COPIED).items()
            if not SEGMENT_PREFIX <= key < first_segment_key
        },
        list({item.key: item for item in list_required_blobs(values, watermarks)}.values()),
        {
            item.device_number: Receipt(item.sequence, item.digest, version, Verdict.ACKNOWLEDGED)
            for version, items in updates.items()
            for item in items
        },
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


async def _read_snapshot(context: CoordinatorContext) -> tuple[ClusterView, dict[str, bytes]]:
    """A segment that arrives meanwhile may be included or not, because it brings its receipts."""
    metadata = context.metadata
    while True:
        archives = await read_archives(context.model)
        queries = [RecordQuery(key, lambda entry: entry) for key in list_keys(SnapshotGroup.HEAD)]
        view, results = await read_view_with(context, queries)
        entries = list(map(results.get_result, queries))
        ranges = [
            (key, f"{key}{view.head.version + 1:010}") for key in list_keys(SnapshotGroup.VERSIONS)
        ]
        for key_range in ranges:
            async for page in scan_pages(metadata, key_range, _PAGE_SIZE):
                entries += page
        # A publication that moves the retention window deletes the oldest snapshot, and a new
        # archive deletes version records.
        is_same_window = (await read_view(context)).head.oldest_version == view.head.oldest_version
        if is_same_window and await read_archives(context.model) == archives:
            return view, {entry.key: entry.value for entry in entries if entry}

"""Decides what stored data is still needed, and retires the rest."""

import asyncio
from collections.abc import Mapping

from sparsefed.budget.plan import RETAINED_VERSION_COUNT
from sparsefed.coordinator.downloads.differences import SNAPSHOT_INTERVAL
from sparsefed.coordinator.leader.master import MasterModel
from sparsefed.coordinator.state import schema
from sparsefed.coordinator.state.blob_holds import apply_holds
from sparsefed.coordinator.state.commits import SEGMENT_KIND
from sparsefed.coordinator.state.context import CoordinatorContext
from sparsefed.coordinator.state.records import (
    CHECKPOINT_KEY,
    CONTROL_KEY,
    HEAD_KEY,
    MODEL_HEALTH_KEY,
    MODEL_KEY,
    SEGMENT_PREFIX,
    Checkpoint,
    Head,
    ModelHealth,
    Snapshot,
    StoredModel,
    decode_value,
    encode_value,
    get_segment_prefix,
)
from sparsefed.coordinator.state.transactions import read_record
from sparsefed.coordinator.state.versions import write_payloads
from sparsefed.model.manifest import Manifest
from sparsefed.storage.blobs import BlobData, BlobPointer, is_garbage
from sparsefed.storage.metadata import MetadataStore, scan_prefix

MOVES_KIND = "moves"
SNAPSHOT_KIND = "snapshot"
CHECKPOINT_KIND = "checkpoint"
PREVIOUS_CHECKPOINT_KIND = "previous_checkpoint"

# The retention window extends to the last good version. This bounds an ignored alert's disk use.
_MAXIMUM_GOOD_VERSION_AGE = 16_384

# These bound the time that a new leader needs for its replay.
_CHECKPOINT_INTERVAL = 16
_MAXIMUM_REPLAY_BYTES_PER_PARAMETER = 64  # About 7 times the checkpoint's size.
_MINIMUM_REPLAY_BYTES_PER_PARAMETER = 20
# Per second of a round. A busy node replays them in a quarter of that time.
_REPLAY_BYTES_PER_SECOND = 18_000_000


async def write_snapshot(context: CoordinatorContext, model: MasterModel) -> Snapshot | None:
    """Write the blob of the snapshot that is published with the model's version, if one is due."""
    if model.version % SNAPSHOT_INTERVAL:
        return None
    payloads = await asyncio.to_thread(model.encode_snapshot)
    lattice = await write_payloads(context.blobs, SNAPSHOT_KIND, model.version, payloads)
    return Snapshot(model.version, lattice)


async def find_oldest_version(metadata: MetadataStore, head: Head) -> int:
    """Return the start of the retention window after the next version: a snapshot's version."""
    oldest_version = head.version + 1 - RETAINED_VERSION_COUNT
    if oldest_version < head.oldest_version + SNAPSHOT_INTERVAL:
        return head.oldest_version
    health = await read_record(metadata, MODEL_HEALTH_KEY, ModelHealth)
    good_version = health.last_good_version if health else 0
    # Version 0 needs no stored data.
    if good_version >= max(1, head.oldest_version, head.version - _MAXIMUM_GOOD_VERSION_AGE):
        oldest_version = min(oldest_version, good_version)
    return oldest_version // SNAPSHOT_INTERVAL * SNAPSHOT_INTERVAL


def is_checkpoint_due(model: MasterModel, manifest: Manifest, round_seconds: float) -> bool:
    size = manifest.parameter_count
    limit_bytes = max(
        _REPLAY_BYTES_PER_SECOND * round_seconds, _MINIMUM_REPLAY_BYTES_PER_PARAMETER * size
    )
    limit_bytes = min(limit_bytes, _MAXIMUM_REPLAY_BYTES_PER_PARAMETER * size)
    version_count = model.version - model.checkpoint_version
    return version_count >= _CHECKPOINT_INTERVAL or model.replay_bytes >= limit_bytes


async def save_checkpoint(context: CoordinatorContext, version: int, data: BlobData) -> bool:
    """Store the state of a published version, and drop the segments that it contains."""
    blob = await context.blobs.write(CHECKPOINT_KIND, version, data)
    [entry] = await context.metadata.read([CHECKPOINT_KEY])
    if entry is not None and decode_value(Checkpoint, entry.value).version >= version:
        return True
    held = await apply_holds(context.metadata, {SEGMENT_KIND: version}, version)
    revision = await context.metadata.transact(
        {CHECKPOINT_KEY: entry.revision if entry else 0} | blob.get_comparisons(),
        {CHECKPOINT_KEY: encode_value(Checkpoint(version, blob))},
        [(SEGMENT_PREFIX, get_segment_prefix(held[SEGMENT_KIND]))],
    )
    return revision is not None


def compute_watermarks(values: Mapping[str, bytes]) -> dict[str, int]:
    """Return each kind's version below which the head and checkpoint in `values` need no blob."""
    head = decode_value(Head, values[HEAD_KEY]) if HEAD_KEY in values else Head()
    checkpoint = values.get(CHECKPOINT_KEY)
    checkpoint_version = decode_value(Checkpoint, checkpoint).version if checkpoint else 0
    model = decode_value(StoredModel, values[MODEL_KEY]) if MODEL_KEY in values else None
    return {
        SEGMENT_KIND: checkpoint_version,
        CHECKPOINT_KIND: checkpoint_version,
        PREVIOUS_CHECKPOINT_KIND: model.previous.version if model and model.previous else 0,
        MOVES_KIND: min(head.oldest_version, checkpoint_version),
        SNAPSHOT_KIND: head.oldest_version,
    }


def list_required_blobs(
    values: Mapping[str, bytes], watermarks: Mapping[str, int]
) -> list[BlobPointer]:
    pointers = (pointer for item in values.items() for pointer in schema.list_pointers(*item))
    return [pointer for pointer in pointers if not is_garbage(pointer.key, watermarks)]


async def list_live_blobs(metadata: MetadataStore) -> tuple[dict[str, int], list[BlobPointer]]:
    """Return each kind's watermark, below which blobs may be deleted, and the blobs in use."""
    values: dict[str, bytes] = {}
    for prefix in filter(schema.can_hold_pointers, schema.list_keys(schema.SnapshotGroup.VERSIONS)):
        values |= {entry.key: entry.value async for entry in scan_prefix(metadata, prefix)}
    # Read last: a restore adds records whose blobs only its own watermarks show as expired.
    entries = await metadata.read(schema.list_keys(schema.SnapshotGroup.HEAD))
    values |= {entry.key: entry.value for entry in entries if entry}
    watermarks = compute_watermarks(values)
    head = decode_value(Head, values[HEAD_KEY]) if HEAD_KEY in values else Head()
    if CONTROL_KEY not in values:  # A restore writes the head before the blobs.
        values.pop(HEAD_KEY, None)
    pointers = list_required_blobs(values, watermarks)
    return await apply_holds(metadata, watermarks, head.version), pointers

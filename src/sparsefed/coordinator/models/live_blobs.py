"""The kinds of a model's blobs, and which of them are still needed."""

import sys
from collections.abc import Mapping

from sparsefed.coordinator.fleet.store import FleetStore
from sparsefed.coordinator.models.blob_holds import apply_holds
from sparsefed.coordinator.models.keys import (
    CHECKPOINT_KEY,
    HEAD_KEY,
    MODEL_KEY,
    ROLLOUTS_KEY,
    get_blob_kind,
)
from sparsefed.coordinator.models.records import Checkpoint, Head, StoredModel
from sparsefed.coordinator.models.store import ModelStore
from sparsefed.coordinator.rollouts.records import NO_ROLLOUTS, Rollouts
from sparsefed.coordinator.state import schema
from sparsefed.coordinator.state.records import decode_value
from sparsefed.storage.blobs import BlobPointer, is_garbage
from sparsefed.storage.metadata import Entry, scan_prefix

SEGMENT_KIND = "segment"
MOVES_KIND = "moves"
SNAPSHOT_KIND = "snapshot"
CHECKPOINT_KIND = "checkpoint"
PREVIOUS_CHECKPOINT_KIND = "previous_checkpoint"
SAVED_KIND = "saved"
INITIAL_WEIGHTS_KIND = "initial_weights"
ARCHIVE_KIND = "archive"
VERSIONED_KINDS = SEGMENT_KIND, MOVES_KIND, SNAPSHOT_KIND, CHECKPOINT_KIND, PREVIOUS_CHECKPOINT_KIND
"""The number in their keys is a version of the model. Other kinds have their own serials."""


def compute_watermarks(values: Mapping[str, bytes]) -> dict[str, int]:
    """Return each kind's version below which the head and checkpoint in `values` need no blob."""
    head = decode_value(Head, values[HEAD_KEY]) if HEAD_KEY in values else Head()
    checkpoint = values.get(CHECKPOINT_KEY)
    checkpoint_version = decode_value(Checkpoint, checkpoint).version if checkpoint else 0
    model = decode_value(StoredModel, values[MODEL_KEY]) if MODEL_KEY in values else None
    value = values.get(ROLLOUTS_KEY)
    return {
        SAVED_KIND: (decode_value(Rollouts, value) if value else NO_ROLLOUTS).saved_watermark,
        SEGMENT_KIND: checkpoint_version,
        CHECKPOINT_KIND: checkpoint_version,
        PREVIOUS_CHECKPOINT_KIND: model.previous.version if model and model.previous else 0,
        MOVES_KIND: min(head.oldest_version, checkpoint_version),
        SNAPSHOT_KIND: head.oldest_version,
    }


def qualify_watermarks(model_id: int, watermarks: Mapping[str, int]) -> dict[str, int]:
    """Return `watermarks` by the kinds in the keys of this model's blobs."""
    return {get_blob_kind(model_id, kind): version for kind, version in watermarks.items()}


def get_final_watermarks(model_id: int) -> dict[str, int]:
    """Return those of a removed model, which needs no blob."""
    kinds = [*compute_watermarks({}), INITIAL_WEIGHTS_KIND, ARCHIVE_KIND]
    return qualify_watermarks(model_id, dict.fromkeys(kinds, sys.maxsize))


def list_required_blobs(
    values: Mapping[str, bytes], watermarks: Mapping[str, int]
) -> list[BlobPointer]:
    pointers = (pointer for item in values.items() for pointer in schema.list_pointers(*item))
    return [pointer for pointer in pointers if not is_garbage(pointer.key, watermarks)]


async def list_live_blobs(model: ModelStore) -> tuple[dict[str, int], list[BlobPointer]]:
    """Return each kind's watermark, below which blobs may be deleted, and the blobs in use."""
    metadata, model_prefix, entries = model.metadata, model.key_prefix, list[Entry]()
    for prefix in filter(schema.can_hold_pointers, schema.list_keys(schema.SnapshotGroup.VERSIONS)):
        entries += [entry async for entry in scan_prefix(metadata, model_prefix + prefix)]
    # Read last: a restore adds records whose blobs only its own watermarks show as expired.
    keys = filter(schema.can_hold_pointers, schema.list_keys(schema.SnapshotGroup.HEAD))
    settings, *head_entries = await metadata.read(
        [FleetStore.settings.key, *(model_prefix + key for key in keys)]
    )
    entries += filter(None, head_entries)
    values = {entry.key.removeprefix(model_prefix): entry.value for entry in entries}
    watermarks = qualify_watermarks(model.model_id, compute_watermarks(values))
    head = decode_value(Head, values[HEAD_KEY]) if HEAD_KEY in values else Head()
    if settings is None:  # A restore writes the head before the blobs.
        values.pop(HEAD_KEY, None)
    elif HEAD_KEY not in values:  # The model was removed after the scan, with its watermarks.
        values = {}
    pointers = list_required_blobs(values, watermarks)
    return await apply_holds(model, watermarks, head.version), pointers

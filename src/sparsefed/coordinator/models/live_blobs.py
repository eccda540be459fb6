"""The kinds of blobs, and which blobs of a model are still needed.

A blob's key is `<kind>/<number>/<digest>`. A new kind needs a row in `BLOB_KINDS`.
"""

import sys
from collections.abc import Callable, Mapping
from enum import Enum, auto
from typing import NamedTuple

from sparsefed.coordinator.devices.log_format import BATCH_KIND, TABLE_KIND, TableCheckpoint
from sparsefed.coordinator.devices.log_pages import get_first_page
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
from sparsefed.coordinator.state.records import CHANGE_KIND, decode_value
from sparsefed.storage.blobs import BlobPointer, get_blob_version, is_garbage
from sparsefed.storage.metadata import Entry, scan_prefix

SEGMENT_KIND = "segment"
MOVES_KIND = "moves"
SNAPSHOT_KIND = "snapshot"
CHECKPOINT_KIND = "checkpoint"
PREVIOUS_CHECKPOINT_KIND = "previous_checkpoint"
SAVED_KIND = "saved"
INITIAL_WEIGHTS_KIND = "initial_weights"
ARCHIVE_KIND = "archive"


class BlobOwner(Enum):
    MODEL = auto()
    """Each model has its own blobs of the kind. They all expire with its removal."""
    RECORD_LOG = auto()
    CHANGE_LOG = auto()


class BlobNumber(Enum):
    """The meaning of the number in a key."""

    VERSION = auto()
    """A version of the model. The blob is written before the transaction that publishes it."""
    REPLACED_MODEL_VERSION = auto()
    """`Head.model_version` at the write. Always 0 up to release 0.4.0."""
    FIRST_PAGE_VERSION = auto()
    """The first version in a page of version records."""
    SERIAL = auto()
    """`SavedVersion.serial`, which counts the saves and can exceed every version."""
    LAST_LOG_PAGE = auto()
    """The last page of the record log that may refer to the blob."""
    TABLE_CHECKPOINT_NUMBER = auto()
    CHANGE_NUMBER = auto()
    """The number of the blob's entry in the log of operator changes, or a slightly lower one."""


class RetentionState(NamedTuple):
    """The records that determine the watermarks. Each owner sets only its own fields."""

    head: Head = Head()
    checkpoint_version: int = 0
    model: StoredModel | None = None
    rollouts: Rollouts = NO_ROLLOUTS
    table_checkpoint: TableCheckpoint | None = None
    first_change_number: int = 0


class BlobKind(NamedTuple):
    owner: BlobOwner
    number: BlobNumber
    compute_watermark: Callable[[RetentionState], int]
    """The blobs with lower numbers have expired. The result must never decrease."""


def _get_previous_version(state: RetentionState) -> int:
    return state.model.previous.version if state.model and state.model.previous else 0


def _compute_initial_weights_watermark(state: RetentionState) -> int:
    """A blob that is written but not yet committed has the number `head.model_version`."""
    if (model := state.model) is None:  # A restore writes the head before this record.
        return 0
    models = model, model.previous, state.head.replacement and state.head.replacement.model
    pointers = [item.initial_weights for item in models if item]
    numbers = [get_blob_version(pointer.key) for pointer in pointers if pointer]
    return min([state.head.model_version, *numbers])


BLOB_KINDS = {
    SEGMENT_KIND: BlobKind(
        BlobOwner.MODEL, BlobNumber.VERSION, lambda state: state.checkpoint_version
    ),
    CHECKPOINT_KIND: BlobKind(
        BlobOwner.MODEL, BlobNumber.VERSION, lambda state: state.checkpoint_version
    ),
    PREVIOUS_CHECKPOINT_KIND: BlobKind(BlobOwner.MODEL, BlobNumber.VERSION, _get_previous_version),
    MOVES_KIND: BlobKind(
        BlobOwner.MODEL,
        BlobNumber.VERSION,
        lambda state: min(state.head.oldest_version, state.checkpoint_version),
    ),
    SNAPSHOT_KIND: BlobKind(
        BlobOwner.MODEL, BlobNumber.VERSION, lambda state: state.head.oldest_version
    ),
    SAVED_KIND: BlobKind(
        BlobOwner.MODEL, BlobNumber.SERIAL, lambda state: state.rollouts.saved_watermark
    ),
    INITIAL_WEIGHTS_KIND: BlobKind(
        BlobOwner.MODEL, BlobNumber.REPLACED_MODEL_VERSION, _compute_initial_weights_watermark
    ),
    ARCHIVE_KIND: BlobKind(BlobOwner.MODEL, BlobNumber.FIRST_PAGE_VERSION, lambda _: 0),
    BATCH_KIND: BlobKind(
        BlobOwner.RECORD_LOG,
        BlobNumber.LAST_LOG_PAGE,
        lambda state: get_first_page(state.table_checkpoint) if state.table_checkpoint else 0,
    ),
    TABLE_KIND: BlobKind(
        BlobOwner.RECORD_LOG,
        BlobNumber.TABLE_CHECKPOINT_NUMBER,
        lambda state: state.table_checkpoint.number if state.table_checkpoint else 0,
    ),
    CHANGE_KIND: BlobKind(
        BlobOwner.CHANGE_LOG, BlobNumber.CHANGE_NUMBER, lambda state: state.first_change_number
    ),
}
VERSIONED_KINDS = {name for name, kind in BLOB_KINDS.items() if kind.number is BlobNumber.VERSION}
MODEL_KINDS = {name for name, kind in BLOB_KINDS.items() if kind.owner is BlobOwner.MODEL}


def compute_owner_watermarks(owner: BlobOwner, state: RetentionState) -> dict[str, int]:
    kinds = {name: kind for name, kind in BLOB_KINDS.items() if kind.owner is owner}
    return {name: kind.compute_watermark(state) for name, kind in kinds.items()}


def compute_watermarks(values: Mapping[str, bytes]) -> dict[str, int]:
    """Return each kind's number below which the model's records in `values` need no blob."""
    checkpoint, rollouts = values.get(CHECKPOINT_KEY), values.get(ROLLOUTS_KEY)
    state = RetentionState(
        head=decode_value(Head, values[HEAD_KEY]) if HEAD_KEY in values else Head(),
        checkpoint_version=decode_value(Checkpoint, checkpoint).version if checkpoint else 0,
        model=decode_value(StoredModel, values[MODEL_KEY]) if MODEL_KEY in values else None,
        rollouts=decode_value(Rollouts, rollouts) if rollouts else NO_ROLLOUTS,
    )
    return compute_owner_watermarks(BlobOwner.MODEL, state)


def qualify_watermarks(model_id: int, watermarks: Mapping[str, int]) -> dict[str, int]:
    """Return `watermarks` by the kinds in the keys of this model's blobs."""
    return {get_blob_kind(model_id, kind): version for kind, version in watermarks.items()}


def get_final_watermarks(model_id: int) -> dict[str, int]:
    """Return those of a removed model, which needs no blob."""
    return qualify_watermarks(model_id, dict.fromkeys(MODEL_KINDS, sys.maxsize))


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

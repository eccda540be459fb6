"""Keeps the blobs and the segment records that a running backup has yet to read."""

from msgspec.structs import replace

from sparsefed.coordinator.models.keys import BLOB_HOLD_PREFIX
from sparsefed.coordinator.models.records import BlobHold
from sparsefed.coordinator.models.store import ModelStore
from sparsefed.coordinator.state.records import decode_value, encode_value
from sparsefed.coordinator.state.transactions import Transaction, read_record
from sparsefed.errors import InputError
from sparsefed.storage.metadata import get_key_range, scan_prefix

HOLD_VERSION_COUNT = 64
"""A hold expires this many versions after its last renewal, which bounds the disk that it costs."""
LOST_HOLD_MESSAGE = "the backup stalled, or the cluster was restored meanwhile; repeat it"


async def add_hold(transaction: Transaction, model: ModelStore, name: str, hold: BlobHold) -> None:
    """Store `hold` unless `name` has one, and delete the other holds that have expired."""
    key, holds = _get_hold_key(model, name), await _read_holds(model)
    if key not in holds:
        transaction.comparisons[key], transaction.puts[key] = 0, encode_value(hold)
        expired_keys = [key for key, other in holds.items() if _is_expired(other, hold.version)]
        transaction.delete_ranges += map(get_key_range, expired_keys)


async def renew_hold(model: ModelStore, name: str, head_version: int) -> bool:
    """Return False if the hold has expired. It stays so, because its blobs may be deleted."""
    (entry,) = await model.metadata.read([_get_hold_key(model, name)])
    if entry is None:
        raise InputError(LOST_HOLD_MESSAGE)
    if _is_expired(hold := decode_value(BlobHold, entry.value), head_version):
        return False
    if hold.version < head_version:
        value = encode_value(replace(hold, version=head_version))
        await model.metadata.transact({entry.key: entry.revision}, {entry.key: value})
    return True


async def read_hold(model: ModelStore, name: str) -> BlobHold | None:
    return await read_record(model.metadata, _get_hold_key(model, name), BlobHold)


async def delete_hold(model: ModelStore, name: str) -> None:
    await model.metadata.transact({}, {}, [get_key_range(_get_hold_key(model, name))])


async def apply_holds(
    model: ModelStore, watermarks: dict[str, int], head_version: int
) -> dict[str, int]:
    """Lower `watermarks`, which must have been read before this call, to those of every hold."""
    holds = (await _read_holds(model)).values()
    held = [hold.watermarks for hold in holds if not _is_expired(hold, head_version)]
    return {kind: min(item.get(kind, 0) for item in [watermarks, *held]) for kind in watermarks}


async def _read_holds(model: ModelStore) -> dict[str, BlobHold]:
    entries = scan_prefix(model.metadata, model.key_prefix + BLOB_HOLD_PREFIX)
    return {entry.key: decode_value(BlobHold, entry.value) async for entry in entries}


def _get_hold_key(model: ModelStore, name: str) -> str:
    return model.key_prefix + BLOB_HOLD_PREFIX + name


def _is_expired(hold: BlobHold, head_version: int) -> bool:
    return head_version > hold.version + HOLD_VERSION_COUNT

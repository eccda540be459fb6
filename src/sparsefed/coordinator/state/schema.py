"""What each metadata key holds. Backup, its verification, restore and blob repair all follow it.

A new key needs a row in `SCHEMA`. Its blob pointers follow from the annotations of its record.
"""

import functools
import typing
from collections.abc import Iterator, Mapping
from enum import Enum, auto
from typing import Any, NamedTuple

import msgspec

from sparsefed.coordinator.devices.records import LookupPage, StoredRecord
from sparsefed.coordinator.state import records
from sparsefed.storage.blobs import BlobPointer


class SnapshotGroup(Enum):
    """How a reader gets values that agree with one head."""

    HEAD = auto()
    """Single keys, which are read together."""
    VERSIONS = auto()
    """The prefix is followed by a version, and those after the head's are left out."""


class BackupPolicy(Enum):
    HEADER = auto()
    """A restore writes these at its start or its end."""
    COPIED = auto()
    PAGED = auto()
    """The client downloads the device records in pages, and reconciles them with the segments."""
    DERIVED = auto()
    """A restore computes these from the device records."""
    EXCLUDED = auto()
    """Of one cluster's nodes, or a credential that may have been revoked since the backup."""


class KeySchema(NamedTuple):
    record_type: type[records.Record] | None
    policy: BackupPolicy = BackupPolicy.COPIED
    group: SnapshotGroup | None = SnapshotGroup.HEAD


def _exclude_key(record_type: type[records.Record] | None) -> KeySchema:
    return KeySchema(record_type, BackupPolicy.EXCLUDED, None)


SCHEMA = {
    records.HEAD_KEY: KeySchema(records.Head, BackupPolicy.HEADER),
    records.CONTROL_KEY: KeySchema(records.Control, BackupPolicy.HEADER),
    records.CLOCK_KEY: KeySchema(records.Clock, BackupPolicy.HEADER),
    records.EPOCH_KEY: KeySchema(records.Epoch, BackupPolicy.HEADER),
    records.CHECKPOINT_KEY: KeySchema(records.Checkpoint),
    records.MODEL_KEY: KeySchema(records.StoredModel),
    records.MODEL_HEALTH_KEY: KeySchema(records.ModelHealth),
    records.SITES_KEY: KeySchema(records.Sites),
    records.SEGMENT_PREFIX: KeySchema(records.Segment, group=SnapshotGroup.VERSIONS),
    records.VERSION_PREFIX: KeySchema(records.VersionRecord, group=SnapshotGroup.VERSIONS),
    records.ARCHIVE_PREFIX: KeySchema(records.VersionArchive, group=SnapshotGroup.VERSIONS),
    records.SNAPSHOT_PREFIX: KeySchema(records.Snapshot, group=SnapshotGroup.VERSIONS),
    records.QUALITY_PREFIX: KeySchema(records.StoredQuality, group=SnapshotGroup.VERSIONS),
    records.DEVICE_PREFIX: KeySchema(StoredRecord, BackupPolicy.PAGED, None),
    records.LOOKUP_PREFIX: KeySchema(LookupPage, BackupPolicy.DERIVED, None),
    records.TOKENS_KEY: _exclude_key(records.NamedTokens),
    records.LEASE_KEY: _exclude_key(records.Lease),
    records.RESTORE_KEY: _exclude_key(records.Restore),
    records.BLOB_HOLD_PREFIX: _exclude_key(records.BlobHold),
    records.INCARNATION_PREFIX: _exclude_key(None),
    "cluster/": _exclude_key(None),
}
"""By key, or by a prefix that ends at the key's first slash."""


def find_schema(key: str) -> KeySchema | None:
    """Return None for a key of a later release."""
    return SCHEMA.get("".join(key.partition("/")[:2]))


def select_values(values: Mapping[str, bytes], *policies: BackupPolicy) -> dict[str, bytes]:
    return {
        key: value
        for key, value in values.items()
        if (schema := find_schema(key)) and schema.policy in policies
    }


def list_keys(group: SnapshotGroup) -> list[str]:
    return [key for key, schema in SCHEMA.items() if schema.group is group]


def can_hold_pointers(key: str) -> bool:
    return _contains_pointer(SCHEMA[key].record_type)


def list_pointers(key: str, value: bytes) -> list[BlobPointer]:
    """Return every blob pointer in the stored `value`, at any depth."""
    schema = find_schema(key)
    if schema and schema.record_type and _list_pointer_fields(schema.record_type):
        return list(_find_pointers(records.decode_value(schema.record_type, value)))
    return []


def _find_pointers(value: object) -> Iterator[BlobPointer]:
    if isinstance(value, BlobPointer):
        yield value
    elif isinstance(value, msgspec.Struct):
        for name in _list_pointer_fields(type(value)):
            yield from _find_pointers(getattr(value, name))
    elif isinstance(value, list | tuple | dict):
        for item in value.values() if isinstance(value, dict) else value:
            yield from _find_pointers(item)


@functools.cache
def _list_pointer_fields(struct_type: Any) -> list[str]:
    fields = msgspec.structs.fields(struct_type)
    return [field.name for field in fields if _contains_pointer(field.type)]


def _contains_pointer(annotation: Any) -> bool:
    if hasattr(annotation, "__struct_fields__"):
        return annotation is BlobPointer or bool(_list_pointer_fields(annotation))
    return any(map(_contains_pointer, typing.get_args(annotation)))

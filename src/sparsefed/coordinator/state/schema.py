"""What each metadata key holds. Backup, its verification, restore and blob repair all follow it.

A new key needs a row in `SCHEMA`. Its blob pointers follow from the annotations of its record.
"""

import functools
import typing
from collections.abc import Iterator, Mapping
from enum import Enum, auto
from typing import Any, NamedTuple

import msgspec

from sparsefed.coordinator.devices.keys import (
    DEVICE_COUNTS_KEY,
    LOG_PREFIX,
    TABLE_CHECKPOINT_KEY,
)
from sparsefed.coordinator.devices.records import (
    DeviceCounts,
)
from sparsefed.coordinator.fleet.keys import (
    CLOCK_KEY,
    LEASE_KEY,
    RESTORE_KEY,
    SETTINGS_KEY,
    SITES_KEY,
)
from sparsefed.coordinator.fleet.records import (
    Clock,
    Lease,
    Restore,
    Sites,
    StoredSettings,
)
from sparsefed.coordinator.impact.records import IMPACT_PREFIX, ImpactDay
from sparsefed.coordinator.models.keys import (
    ARCHIVE_PREFIX,
    BLOB_HOLD_PREFIX,
    CHECKPOINT_KEY,
    EPOCH_KEY,
    HEAD_KEY,
    MODEL_HEALTH_KEY,
    MODEL_KEY,
    OBSERVATIONS_KEY,
    PLAN_KEY,
    QUALITY_PREFIX,
    ROLLOUTS_KEY,
    SEGMENT_PREFIX,
    SNAPSHOT_PREFIX,
    VERSION_PREFIX,
    remove_model_prefix,
)
from sparsefed.coordinator.models.records import (
    BlobHold,
    Checkpoint,
    Epoch,
    Head,
    ModelHealth,
    Observations,
    Segment,
    Snapshot,
    StoredModel,
    StoredPlan,
    StoredQuality,
    VersionArchive,
    VersionRecord,
)
from sparsefed.coordinator.rollouts.records import Rollouts
from sparsefed.coordinator.state import records
from sparsefed.coordinator.state.control_parts import ControlParts, join_control, split_control
from sparsefed.coordinator.state.records import Control, decode_value, encode_value
from sparsefed.errors import InputError
from sparsefed.storage.blobs import BlobPointer


class SnapshotGroup(Enum):
    """How a reader gets values that agree with one head."""

    HEAD = auto()
    """Single keys, which are read together."""
    VERSIONS = auto()
    """The prefix is followed by a version, and those after the head's are left out."""
    DAYS = auto()
    """The prefix is followed by a day. Each value is written once, and depends on no other."""


class BackupPolicy(Enum):
    HEADER = auto()
    """A restore writes these at its start or its end."""
    COPIED = auto()
    EXCLUDED = auto()
    """Of one cluster's nodes, or a credential that may have been revoked since the backup."""


class KeySchema(NamedTuple):
    record_type: type[records.Record] | None
    policy: BackupPolicy = BackupPolicy.COPIED
    group: SnapshotGroup | None = SnapshotGroup.HEAD


def _exclude_key(record_type: type[records.Record] | None) -> KeySchema:
    return KeySchema(record_type, BackupPolicy.EXCLUDED, None)


SCHEMA = {
    HEAD_KEY: KeySchema(Head, BackupPolicy.HEADER),
    SETTINGS_KEY: KeySchema(StoredSettings, BackupPolicy.HEADER),
    DEVICE_COUNTS_KEY: KeySchema(DeviceCounts, BackupPolicy.HEADER),
    OBSERVATIONS_KEY: KeySchema(Observations, BackupPolicy.HEADER),
    PLAN_KEY: KeySchema(StoredPlan, BackupPolicy.HEADER),
    CLOCK_KEY: KeySchema(Clock, BackupPolicy.HEADER),
    EPOCH_KEY: KeySchema(Epoch, BackupPolicy.HEADER),
    CHECKPOINT_KEY: KeySchema(Checkpoint),
    MODEL_KEY: KeySchema(StoredModel),
    MODEL_HEALTH_KEY: KeySchema(ModelHealth),
    ROLLOUTS_KEY: KeySchema(Rollouts),
    SITES_KEY: KeySchema(Sites),
    SEGMENT_PREFIX: KeySchema(Segment, group=SnapshotGroup.VERSIONS),
    VERSION_PREFIX: KeySchema(VersionRecord, group=SnapshotGroup.VERSIONS),
    ARCHIVE_PREFIX: KeySchema(VersionArchive, group=SnapshotGroup.VERSIONS),
    SNAPSHOT_PREFIX: KeySchema(Snapshot, group=SnapshotGroup.VERSIONS),
    QUALITY_PREFIX: KeySchema(StoredQuality, group=SnapshotGroup.VERSIONS),
    IMPACT_PREFIX: KeySchema(ImpactDay, group=SnapshotGroup.DAYS),
    records.TOKENS_KEY: _exclude_key(records.NamedTokens),
    LOG_PREFIX: _exclude_key(None),
    TABLE_CHECKPOINT_KEY: _exclude_key(None),
    LEASE_KEY: _exclude_key(Lease),
    RESTORE_KEY: _exclude_key(Restore),
    BLOB_HOLD_PREFIX: _exclude_key(BlobHold),
    records.INCARNATION_PREFIX: _exclude_key(None),
    "cluster/": _exclude_key(None),
}
"""By key, or by a prefix that ends at the key's first slash."""


def find_schema(key: str) -> KeySchema | None:
    """Return None for a key of a later release."""
    own_key = remove_model_prefix(key)
    schema = SCHEMA.get("".join(own_key.partition("/")[:2]))
    if schema and own_key != key and schema.policy is BackupPolicy.HEADER:
        return schema._replace(policy=BackupPolicy.COPIED)  # Nothing reads it without the settings.
    return schema


def select_values(values: Mapping[str, bytes], *policies: BackupPolicy) -> dict[str, bytes]:
    return {
        key: value
        for key, value in values.items()
        if (schema := find_schema(key)) and schema.policy in policies
    }


def list_keys(group: SnapshotGroup) -> list[str]:
    return [key for key, schema in SCHEMA.items() if schema.group is group]


def encode_control(control: Control) -> dict[str, bytes]:
    """Return the values by key, for a migration or a restore of the default model."""
    keys = SETTINGS_KEY, DEVICE_COUNTS_KEY, OBSERVATIONS_KEY, PLAN_KEY
    return dict(zip(keys, map(encode_value, split_control(control)), strict=True))


def decode_control(values: Mapping[str, bytes]) -> Control:
    """Raise InputError for the header of a backup that an earlier release has sent."""
    if SETTINGS_KEY not in values:
        raise InputError("this command and the nodes have different releases; install the same")
    return join_control(
        ControlParts(
            decode_value(StoredSettings, values[SETTINGS_KEY]),
            decode_value(DeviceCounts, values[DEVICE_COUNTS_KEY]),
            decode_value(Observations, values[OBSERVATIONS_KEY]),
            decode_value(StoredPlan, values[PLAN_KEY]),
        )
    )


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

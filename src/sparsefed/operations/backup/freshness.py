"""Whether the last backup is missing, old, or outdated by a rotation or a membership change."""

from typing import NamedTuple

from msgspec.structs import replace

from sparsefed.coordinator.state.records import (
    LAST_BACKUP_KEY,
    ConfigurationState,
    decode_value,
    encode_value,
)
from sparsefed.coordinator.state.transactions import read_record
from sparsefed.operations.node import NodeInterface
from sparsefed.storage.metadata import MetadataStore
from sparsefed.units import SECONDS_PER_DAY, SECONDS_PER_HOUR

FIRST_BACKUP_SECONDS = SECONDS_PER_DAY
MAXIMUM_BACKUP_AGE_SECONDS = SECONDS_PER_DAY + 2 * SECONDS_PER_HOUR
"""A daily backup has two hours to complete."""

_CHANGE_NAMES = {
    "certificate_stage": "certificates",
    "expiry_times": "cluster secret",
    "token_digest": "operator token",
    "node_addresses": "membership",
}


class BackupState(NamedTuple):
    """The times are cluster times."""

    changes: tuple[str, ...]
    time: float | None
    due_time: float | None


async def record_first_configuration(
    metadata: MetadataStore, node: NodeInterface, cluster_time: float
) -> None:
    """Until the first backup, changes and time count from the first call."""
    (entry,) = await metadata.read([LAST_BACKUP_KEY])
    state = (
        decode_value(ConfigurationState, entry.value)
        if entry
        else await node.read_configuration_state()
    )
    if state.backup_time is None and state.start_time is None:
        puts = {LAST_BACKUP_KEY: encode_value(replace(state, start_time=cluster_time))}
        await metadata.transact({LAST_BACKUP_KEY: entry.revision if entry else 0}, puts)


async def read_backup_state(metadata: MetadataStore, node: NodeInterface) -> BackupState:
    current = await node.read_configuration_state()
    saved = await read_record(metadata, LAST_BACKUP_KEY, ConfigurationState) or current
    changes = tuple(
        name
        for field, name in _CHANGE_NAMES.items()
        if getattr(saved, field) != getattr(current, field)
    )
    if saved.backup_time is not None:
        due_time = saved.backup_time + MAXIMUM_BACKUP_AGE_SECONDS
        return BackupState(changes, saved.backup_time, due_time)
    return BackupState(changes, None, saved.start_time and saved.start_time + FIRST_BACKUP_SECONDS)

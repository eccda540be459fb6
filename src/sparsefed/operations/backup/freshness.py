"""Whether the last backup is missing, old, or outdated by a rotation or a membership change."""

import asyncio
from contextlib import suppress
from typing import NamedTuple

from msgspec.structs import replace

from sparsefed.coordinator.state.context import CoordinatorContext
from sparsefed.coordinator.state.records import (
    LAST_BACKUP_KEY,
    ConfigurationState,
    decode_value,
    encode_value,
)
from sparsefed.coordinator.state.transactions import read_record
from sparsefed.coordinator.state.view import read_view
from sparsefed.operations.node import NodeInterface
from sparsefed.storage.metadata import MetadataStore, MetadataUnavailableError
from sparsefed.units import SECONDS_PER_DAY, SECONDS_PER_HOUR

FIRST_BACKUP_SECONDS = SECONDS_PER_DAY
MAXIMUM_BACKUP_AGE_SECONDS = SECONDS_PER_DAY + 2 * SECONDS_PER_HOUR
"""A daily backup has two hours to complete."""

_POLL_SECONDS = 0.2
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


async def record_first_configuration(context: CoordinatorContext, node: NodeInterface) -> bool:
    """Until the first backup, changes count from the first call, and time from the first exact one.

    Return False while the start time is not stored.
    """
    metadata, view = context.metadata, await read_view(context)
    (entry,) = await metadata.read([LAST_BACKUP_KEY])
    state = (
        decode_value(ConfigurationState, entry.value)
        if entry
        else await node.read_configuration_state()
    )
    if state.backup_time is not None or state.start_time is not None:
        return True
    if view.has_exact_time:
        state = replace(state, start_time=view.time)
    elif entry:
        return False
    comparisons = {LAST_BACKUP_KEY: entry.revision if entry else 0}
    revision = await metadata.transact(comparisons, {LAST_BACKUP_KEY: encode_value(state)})
    return revision is not None and view.has_exact_time


async def record_start_time(context: CoordinatorContext, node: NodeInterface) -> None:
    """A new cluster has an exact time only after its first leader has read the nodes' clocks."""
    while True:
        with suppress(MetadataUnavailableError):
            if await record_first_configuration(context, node):
                return
        await asyncio.sleep(_POLL_SECONDS)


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

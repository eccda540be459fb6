"""Whether a rotation or a membership change has outdated the last backup."""

from sparsefed.coordinator.state.records import LAST_BACKUP_KEY, ConfigurationState, encode_value
from sparsefed.coordinator.state.transactions import read_record
from sparsefed.operations.node import NodeInterface
from sparsefed.storage.metadata import MetadataStore

_CHANGE_NAMES = {
    "certificate_stage": "certificates",
    "expiry_times": "cluster secret",
    "token_digest": "operator token",
    "node_addresses": "membership",
}


async def record_first_configuration(metadata: MetadataStore, node: NodeInterface) -> None:
    """Until the first backup, changes count from the first call."""
    value = encode_value(await node.read_configuration_state())
    await metadata.transact({LAST_BACKUP_KEY: 0}, {LAST_BACKUP_KEY: value})


async def list_changes_since_backup(
    metadata: MetadataStore, node: NodeInterface
) -> tuple[str, ...]:
    current = await node.read_configuration_state()
    saved = await read_record(metadata, LAST_BACKUP_KEY, ConfigurationState) or current
    return tuple(
        name
        for field, name in _CHANGE_NAMES.items()
        if getattr(saved, field) != getattr(current, field)
    )

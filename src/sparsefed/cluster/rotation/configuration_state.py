"""Keeps a node's configuration directory current: a cluster on empty disks starts from it."""

import asyncio
from functools import partial

import structlog

from sparsefed.cluster.config.cluster_config import ClusterConfig, load_config, save_nodes
from sparsefed.cluster.config.credential_files import encode_secrets
from sparsefed.cluster.node.membership import Membership
from sparsefed.cluster.node.runtime import Node
from sparsefed.coordinator.state.cluster_secrets import decode_secrets
from sparsefed.coordinator.state.records import (
    MEMBERSHIP_KEY,
    OPERATOR_TOKEN_KEY,
    SECRETS_KEY,
    ConfigurationState,
)
from sparsefed.errors import InputError
from sparsefed.operations.access.tokens import (
    compute_token_digest,
    decode_operator_token,
    get_issue_time,
)
from sparsefed.process.output_files import write_output
from sparsefed.protocol.credentials import get_authority_generation
from sparsefed.storage.metadata import MetadataStore
from sparsefed.storage.watches import repeat_on_change

_KEYS = [OPERATOR_TOKEN_KEY, SECRETS_KEY, MEMBERSHIP_KEY]
_WRITE_RETRY_SECONDS = 60.0

_logger = structlog.get_logger()


def read_certificate_stage(config: ClusterConfig) -> int:
    """Return `ConfigurationState.certificate_stage` of a directory."""
    generation = get_authority_generation(config.load_authority("device"))
    is_newest = generation == max(config.list_device_generations(), default=None)
    trusts_retired = is_newest and config.load_authority("peer").count("BEGIN CERTIFICATE") > 1
    return 2 * generation - trusts_retired


async def read_configuration_state(
    metadata: MetadataStore, certificate_stage: int
) -> ConfigurationState:
    token_entry, secrets_entry, membership_entry = await metadata.read(_KEYS)
    token = decode_operator_token(token_entry)
    members = Membership.from_entry(membership_entry).nodes if membership_entry else ()
    return ConfigurationState(
        certificate_stage=certificate_stage,
        expiry_times=decode_secrets(secrets_entry).list_expiry_times(),
        token_issue_time=get_issue_time(token),
        token_digest=compute_token_digest(token),
        node_addresses={member.name: member.operator_address for member in members},
    )


async def maintain_configuration(node: Node, metadata: MetadataStore) -> None:
    """Save each rotation and membership change, also one that the node has missed."""
    while True:
        try:
            await repeat_on_change(metadata, _KEYS, partial(_save_changes, node, metadata))
        except (OSError, InputError) as error:
            remedy = f"let the node read and write {node.cluster_config.directory}"
            _logger.error("configuration_not_saved", error=str(error), remedy=remedy)
            await asyncio.sleep(_WRITE_RETRY_SECONDS)


async def _save_changes(node: Node, metadata: MetadataStore) -> None:
    # The files are read first, because another node may share them and have seen a later change.
    config = load_config(node.cluster_config.directory)
    saved_token, saved_secrets = config.load_operator_token(), config.load_secrets()
    token_entry, secrets_entry, membership_entry = await metadata.read(_KEYS)
    if (token := decode_operator_token(token_entry)) != saved_token:
        await asyncio.to_thread(write_output, config.operator_token_path, [token.encode()], 0o600)
    if (content := encode_secrets(decode_secrets(secrets_entry))) != encode_secrets(saved_secrets):
        await asyncio.to_thread(write_output, config.secret_path, [content], 0o600)
    members = Membership.from_entry(membership_entry).nodes if membership_entry else ()
    if any(member.name == node.name for member in members):
        await asyncio.to_thread(save_nodes, config, members)

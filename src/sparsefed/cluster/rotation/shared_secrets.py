"""Rotates the operator token and the cluster secret.

One transaction puts either into effect. Each node then copies it to its configuration directory,
from which a cluster on empty disks starts.
"""

import asyncio
import secrets
from collections.abc import Callable
from pathlib import Path

import structlog

from sparsefed.cluster.config.cluster_config import ClusterConfig, create_operator_client
from sparsefed.cluster.config.credential_files import encode_secrets, read_token
from sparsefed.coordinator.state.records import (
    OPERATOR_TOKEN_KEY,
    SECRETS_KEY,
    ClusterSecrets,
    decode_value,
)
from sparsefed.errors import InputError
from sparsefed.files import sync_directory, write_atomically
from sparsefed.operations.access.messages import (
    CLUSTER_SECRET_PATH,
    OPERATOR_TOKEN_PATH,
    SecretRotation,
)
from sparsefed.storage.metadata import MetadataStore, MetadataUnavailableError
from sparsefed.storage.watches import watch_keys

_READ_RETRY_SECONDS = 0.5
_WRITE_RETRY_SECONDS = 60.0

_logger = structlog.get_logger()


def rotate_operator_token(config: ClusterConfig) -> None:
    """The new token is saved first, so that an interrupted call can be repeated."""
    next_path = config.operator_token_path.with_suffix(".token.next")
    if not next_path.exists():
        write_atomically(next_path, [secrets.token_hex(32).encode()])
    token = read_token(next_path)

    def send_token(authorizing_token: str | None) -> None:
        with create_operator_client(config, token=authorizing_token) as client:
            client.request("PUT", OPERATOR_TOKEN_PATH, token, object)

    try:
        send_token(None)
    except InputError as error:
        try:
            send_token(token)  # An earlier attempt may have succeeded without a response.
        except InputError:
            next_path.unlink()
            raise error from None
    next_path.replace(config.operator_token_path)
    sync_directory(config.directory)


def rotate_cluster_secret(
    config: ClusterConfig, overlap_seconds: float, secret: bytes | None = None
) -> float:
    """Return the Unix time at which the overlap ends. The current `secret` changes only that."""
    rotation = SecretRotation(secret or secrets.token_bytes(32), overlap_seconds)
    with create_operator_client(config) as client:
        rotated = client.request("PUT", CLUSTER_SECRET_PATH, rotation, ClusterSecrets)
    if config.secret_path.exists():
        write_atomically(config.secret_path, [encode_secrets(rotated)])
    return rotated.retired[-1].expiry_time


async def save_rotated_secrets(config: ClusterConfig, metadata: MetadataStore) -> None:
    """Keep a node's files up to date, also after it has missed a rotation."""

    def encode_secret_file(value: bytes) -> bytes:
        return encode_secrets(decode_value(ClusterSecrets, value))

    async with watch_keys(metadata, [OPERATOR_TOKEN_KEY, SECRETS_KEY]) as watch:
        while True:
            try:
                await _save_value(metadata, OPERATOR_TOKEN_KEY, config.operator_token_path, bytes)
                await _save_value(metadata, SECRETS_KEY, config.secret_path, encode_secret_file)
                await watch.wait_for_change()
            except MetadataUnavailableError:
                await asyncio.sleep(_READ_RETRY_SECONDS)
            except OSError as error:
                remedy = f"let the node write to {config.directory}"
                _logger.error("rotated_secret_not_saved", error=str(error), remedy=remedy)
                await asyncio.sleep(_WRITE_RETRY_SECONDS)


async def _save_value(
    metadata: MetadataStore, key: str, path: Path, encode_file: Callable[[bytes], bytes]
) -> None:
    # The file is read first, because another node may share it and have seen a later rotation.
    saved_content = await asyncio.to_thread(path.read_bytes)
    (entry,) = await metadata.read([key])
    if entry and (content := encode_file(entry.value)) != saved_content:
        await asyncio.to_thread(write_atomically, path, [content])

"""Rotates the operator token and the cluster secret, each in one transaction."""

from collections.abc import Sequence
from contextlib import suppress
from pathlib import Path
from typing import TypeVar

from sparsefed.cluster.config.cluster_config import ClusterConfig, create_operator_client
from sparsefed.cluster.config.credential_files import encode_secrets, read_token
from sparsefed.coordinator.state.records import ClusterSecrets
from sparsefed.errors import InputError
from sparsefed.files import sync_directory, write_with_cleanup
from sparsefed.operations.access.messages import (
    CLUSTER_SECRET_PATH,
    OPERATOR_TOKEN_PATH,
    TOKENS_PATH,
    SecretRotation,
)
from sparsefed.operations.access.tokens import generate_next_token
from sparsefed.operations.connection import ChangeConflictError
from sparsefed.process.output_files import write_output

Response = TypeVar("Response")


def rotate_operator_token(config: ClusterConfig) -> str:
    """Return the new token. It is saved first, so that an interrupted call can be repeated."""
    next_path = _get_next_token_path(config)
    fallback_tokens = []
    # The token of an interrupted call may be in force, and may have leaked since.
    if next_path.exists():
        with suppress(InputError):
            fallback_tokens.append(_install_token(config, next_path, []))
    current_token = config.load_operator_token() if config.operator_token_path.exists() else ""
    token = generate_next_token(current_token, config.cluster_id)
    write_with_cleanup(next_path, [token.encode()], keeps_owner=True)
    return _install_token(config, next_path, fallback_tokens)


def recover_operator_token(config: ClusterConfig) -> None:
    """Save the token of an interrupted rotation, if the cluster has already accepted it."""
    if (next_path := _get_next_token_path(config)).exists():
        try:
            with create_operator_client(config, token=(token := read_token(next_path))) as client:
                client.request("GET", TOKENS_PATH, None, object)
        except InputError:
            return
        _save_token(config, token)


def rotate_cluster_secret(
    config: ClusterConfig, rotation: SecretRotation, fallback_tokens: Sequence[str] = ()
) -> ClusterSecrets:
    """A `rotation` with the current secret changes only the overlap."""
    rotated = _send_change(config, CLUSTER_SECRET_PATH, rotation, ClusterSecrets, fallback_tokens)
    if config.secret_path.exists():
        write_output(config.secret_path, [encode_secrets(rotated)], 0o600, keeps_owner=True)
    return rotated


def _install_token(config: ClusterConfig, next_path: Path, fallback_tokens: Sequence[str]) -> str:
    """Give the token in `next_path` to the cluster and the directory, and return it."""
    token = read_token(next_path)
    try:
        # An earlier attempt may have succeeded without a response.
        _send_change(config, OPERATOR_TOKEN_PATH, token, object, [*fallback_tokens, token])
    except InputError:
        next_path.unlink()
        raise
    _save_token(config, token)
    return token


def _get_next_token_path(config: ClusterConfig) -> Path:
    return config.operator_token_path.with_suffix(".token.next")


def _save_token(config: ClusterConfig, token: str) -> None:
    write_output(config.operator_token_path, [token.encode()], 0o600, keeps_owner=True)
    _get_next_token_path(config).unlink()
    sync_directory(config.directory)


def _send_change(
    config: ClusterConfig,
    path: str,
    body: object,
    response_type: type[Response],
    fallback_tokens: Sequence[str],
) -> Response:
    """Use `fallback_tokens` if the default one is refused: a rotation may have replaced it."""
    errors = []
    # An attempt may take effect before its token is refused, so the next one is no new change.
    headers = None
    for token in (None, *fallback_tokens):
        try:
            with (
                create_operator_client(config, token=token) as client,
                client.order_changes(headers) as headers,
            ):
                return client.request("PUT", path, body, response_type)
        except ChangeConflictError:
            raise  # The token was accepted.
        except InputError as error:
            errors.append(error)
    raise errors[0]

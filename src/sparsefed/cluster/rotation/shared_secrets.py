"""Rotates the operator token and the cluster secret, each in one transaction."""

import secrets

from sparsefed.cluster.config.cluster_config import ClusterConfig, create_operator_client
from sparsefed.cluster.config.credential_files import encode_secrets, read_token
from sparsefed.coordinator.state.records import ClusterSecrets
from sparsefed.errors import InputError
from sparsefed.files import sync_directory, write_atomically
from sparsefed.operations.access.messages import (
    CLUSTER_SECRET_PATH,
    OPERATOR_TOKEN_PATH,
    SecretRotation,
)
from sparsefed.operations.access.tokens import generate_next_token
from sparsefed.process.output_files import write_output


def rotate_operator_token(config: ClusterConfig) -> None:
    """The new token is saved first, so that an interrupted call can be repeated."""
    next_path = config.operator_token_path.with_suffix(".token.next")
    if not next_path.exists():
        current_token = config.load_operator_token() if config.operator_token_path.exists() else ""
        write_atomically(next_path, [generate_next_token(current_token).encode()])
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
    write_output(config.operator_token_path, [token.encode()], mode=0o600)
    next_path.unlink()
    sync_directory(config.directory)


def rotate_cluster_secret(
    config: ClusterConfig, overlap_seconds: float, secret: bytes | None = None
) -> float:
    """Return the Unix time at which the overlap ends. The current `secret` changes only that."""
    rotation = SecretRotation(secret or secrets.token_bytes(32), overlap_seconds)
    with create_operator_client(config) as client:
        rotated = client.request("PUT", CLUSTER_SECRET_PATH, rotation, ClusterSecrets)
    if config.secret_path.exists():
        write_output(config.secret_path, [encode_secrets(rotated)], mode=0o600)
    return rotated.retired[-1].expiry_time

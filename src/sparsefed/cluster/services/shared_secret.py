"""Gives a new cluster its operator token and cluster secret, and checks a starting node's files.

From then on only the metadata decides who may enter. A node's files may have missed a rotation, so
the first values are the newest that a majority of the voters has.
"""

import asyncio
import hmac
from typing import NamedTuple, NoReturn

from aiohttp import web

from sparsefed.cluster.config.cluster_config import NodeConfig, PeerService
from sparsefed.cluster.node.encrypted_credentials import (
    EncryptedCredentials,
    ForeignSecretError,
    StorageKeyError,
)
from sparsefed.cluster.node.peers import CONNECTION_TIMEOUT_SECONDS, call_peer, create_peer_session
from sparsefed.cluster.node.runtime import FatalNodeError, Node
from sparsefed.coordinator.state.cluster_secrets import have_same_history, merge_secrets
from sparsefed.coordinator.state.records import (
    OPERATOR_TOKEN_KEY,
    SECRET_DIGEST_KEY,
    SECRETS_KEY,
    ClusterSecrets,
    decode_value,
    encode_value,
)
from sparsefed.operations.access.tokens import compute_cluster_tag, get_cluster_tag, get_issue_time
from sparsefed.operations.json_bodies import create_json_response
from sparsefed.storage.metadata import MetadataUnavailableError

_CREDENTIALS_PATH = "/v1/shared-credentials"
_RETRY_SECONDS = 0.5
_AMBIGUOUS_TOKEN_REASON = (
    b"the voters' operator.token files differ, and the newest may be another cluster's; "
    b"copy the current one to every node"
)


class _Credentials(NamedTuple):
    token: str
    secrets: ClusterSecrets


def create_secret_route(node: Node) -> web.RouteDef:
    """Only peers can call the route, and they can read the same values from etcd."""

    async def handle_request(_request: web.Request) -> web.Response:
        return create_json_response(_load_credentials(node))

    return web.get(_CREDENTIALS_PATH, handle_request)


async def check_secret(node: Node, metadata: EncryptedCredentials) -> None:
    """Store the credentials if they are absent. Raise FatalNodeError for another cluster's secret.

    A rotation that only the files have, because the disk is an old copy, is stored too.
    """
    own = _load_credentials(node)
    while True:
        try:
            token, secrets, digest = await metadata.read(
                [OPERATOR_TOKEN_KEY, SECRETS_KEY, SECRET_DIGEST_KEY]
            )
        except ForeignSecretError:
            _refuse_secret(node)
        except StorageKeyError as error:
            raise FatalNodeError(
                f"{node.cluster_config.get_storage_key_path(error.generation)} is missing or not "
                "the cluster's; copy the current configuration directory to this node"
            ) from error
        if digest and digest.value != _compute_secret_digest(own.secrets):
            _refuse_secret(node)
        first = own if token and secrets else await _fetch_newest_credentials(node, own)
        stored = _Credentials(
            token.value.decode() if token else first.token,
            decode_value(ClusterSecrets, secrets.value) if secrets else first.secrets,
        )
        if not have_same_history(own.secrets, stored.secrets):
            _refuse_secret(node)
        newest = await _add_rotations(node, stored, own)
        node.state.token_reason = b""
        if token and secrets and newest == stored:
            return
        await metadata.transact(
            {
                OPERATOR_TOKEN_KEY: token.revision if token else 0,
                SECRETS_KEY: secrets.revision if secrets else 0,
            },
            {OPERATOR_TOKEN_KEY: newest.token.encode(), SECRETS_KEY: encode_value(newest.secrets)},
        )


async def _add_rotations(node: Node, stored: _Credentials, own: _Credentials) -> _Credentials:
    """A token may be another cluster's, so one node's file is no proof."""
    token = stored.token
    if get_issue_time(own.token) > get_issue_time(token):
        tokens = [item and item.token for item in await _fetch_voter_credentials(node, own)]
        token = own.token if 2 * tokens.count(own.token) > len(tokens) else token
    has_later_secret = own.secrets.generation > stored.secrets.generation
    return _Credentials(
        token,
        merge_secrets(stored.secrets, own.secrets) if has_later_secret else stored.secrets,
    )


async def _fetch_newest_credentials(node: Node, own: _Credentials) -> _Credentials:
    answers = await _fetch_voter_credentials(node, own)
    votes = [item for item in answers if item and have_same_history(item.secrets, own.secrets)]
    majority_count, unknown_count = len(answers) // 2 + 1, answers.count(None)
    if len(votes) + unknown_count < majority_count:
        _refuse_secret(node)
    tokens = [vote.token for vote in votes]
    own_tag = compute_cluster_tag(node.cluster_config.cluster_id)
    tokens = [
        item
        for item in tokens
        if get_cluster_tag(item) in (own_tag, None) or tokens.count(item) >= majority_count
    ]
    token = max(tokens, key=lambda item: (get_issue_time(item), tokens.count(item)), default="")
    # Without an issue time, only a majority of equal tokens shows which one is current.
    vote_count = len(tokens) if get_issue_time(token) else tokens.count(token)
    if vote_count + unknown_count < majority_count:
        raise FatalNodeError(
            f"{node.cluster_config.operator_token_path} differs from that of most voters; copy "
            "the current one to every node"
        )
    # A rotated token without a tag is either the current one or another cluster's. The node does
    # not exit, because the others would then choose without its file.
    is_ambiguous = get_cluster_tag(token) is None and tokens.count(token) < majority_count
    is_blocked = is_ambiguous and vote_count >= majority_count
    node.state.token_reason = _AMBIGUOUS_TOKEN_REASON if is_blocked else b""
    if is_ambiguous or vote_count < majority_count:
        await asyncio.sleep(_RETRY_SECONDS)
        raise MetadataUnavailableError("too few voters have named their credentials")
    # A tie goes to the shortest overlap.
    secrets = sorted((vote.secrets for vote in votes), key=ClusterSecrets.list_expiry_times)
    return _Credentials(
        token, max(secrets, key=lambda item: (item.generation, secrets.count(item)))
    )


async def _fetch_voter_credentials(node: Node, own: _Credentials) -> list[_Credentials | None]:
    """Return None for a voter whose credentials are unknown."""
    async with create_peer_session(node.cluster_config, node.name) as session:

        async def fetch_credentials(voter: NodeConfig) -> _Credentials | None:
            if voter.name == node.name:
                return own
            service, seconds = PeerService.COLD_START, CONNECTION_TIMEOUT_SECONDS
            return await call_peer(
                session, voter, service, _CREDENTIALS_PATH, _Credentials, None, seconds
            )

        return await asyncio.gather(*map(fetch_credentials, node.membership.load().voters))


def _load_credentials(node: Node) -> _Credentials:
    config = node.cluster_config
    return _Credentials(config.load_operator_token(), config.load_secrets())


def _refuse_secret(node: Node) -> NoReturn:
    raise FatalNodeError(
        f"{node.cluster_config.secret_path} differs from the cluster's secret, so devices "
        "could not authenticate; copy it from the directory that 'sparsefed init' created"
    )


def _compute_secret_digest(secrets: ClusterSecrets) -> bytes:
    return hmac.digest(secrets.list_secrets()[0], b"secret digest", "sha256").hex().encode()

"""The check that all nodes have the cluster.secret from which the devices' secrets derive."""

import asyncio
import hmac
import operator
from typing import NoReturn

from aiohttp import web

from sparsefed.cluster.config.cluster_config import NodeConfig, PeerService
from sparsefed.cluster.node.peers import call_peer, create_peer_session
from sparsefed.cluster.node.runtime import FatalNodeError, Node
from sparsefed.coordinator.state.records import (
    SECRET_DIGEST_KEY,
    SECRETS_KEY,
    ClusterSecrets,
    decode_value,
    encode_value,
)
from sparsefed.operations.json_bodies import create_json_response
from sparsefed.storage.metadata import MetadataStore

SECRET_DIGEST_PATH = "/v1/secret-digest"


def create_secret_route(node: Node) -> web.RouteDef:
    digest = _compute_secret_digest(node)

    async def handle_request(_request: web.Request) -> web.Response:
        return create_json_response(digest)

    return web.get(SECRET_DIGEST_PATH, handle_request)


async def check_secret(node: Node, metadata: MetadataStore) -> None:
    """Raise FatalNodeError unless the node's secret is the cluster's, of any generation.

    Rotations that only the file has, after a restore, go back into the metadata.
    """
    await _check_first_secret(node, metadata)
    own = node.cluster_config.load_secrets()
    while True:
        (entry,) = await metadata.read([SECRETS_KEY])
        first = ClusterSecrets(own.list_secrets()[0])
        stored = decode_value(ClusterSecrets, entry.value) if entry else first
        if any(map(operator.ne, own.list_secrets(), stored.list_secrets())):
            _refuse_secret(node)
        if own.generation <= stored.generation:
            return
        comparisons = {SECRETS_KEY: entry.revision if entry else 0}
        await metadata.transact(comparisons, {SECRETS_KEY: encode_value(own)})


async def _check_first_secret(node: Node, metadata: MetadataStore) -> None:
    """Compare the secret of generation 0, which identifies the cluster across rotations.

    The digest is stored only once a majority of the voters has it, so that a node with a wrong
    file cannot lock the others out by starting first.
    """
    digest = _compute_secret_digest(node)
    (entry,) = await metadata.read([SECRET_DIGEST_KEY])
    if entry is None:
        digests = await _fetch_voter_digests(node, digest)
        if 2 * digests.count(digest) > len(digests):
            await metadata.transact({SECRET_DIGEST_KEY: 0}, {SECRET_DIGEST_KEY: digest.encode()})
            return
    else:
        digests = [entry.value.decode()]
    if set(digests) - {digest, None}:
        _refuse_secret(node)


def _refuse_secret(node: Node) -> NoReturn:
    raise FatalNodeError(
        f"{node.cluster_config.secret_path} differs from the cluster's secret, so devices "
        "could not authenticate; copy it from the directory that 'sparsefed init' created"
    )


async def _fetch_voter_digests(node: Node, own_digest: str) -> list[str | None]:
    """Return None for a voter that is unreachable, or runs a release without the route."""
    async with create_peer_session(node.cluster_config, node.name) as session:

        async def fetch_digest(voter: NodeConfig) -> str | None:
            if voter.name == node.name:
                return own_digest
            return await call_peer(session, voter, PeerService.COLD_START, SECRET_DIGEST_PATH, str)

        return await asyncio.gather(*map(fetch_digest, node.membership.load().voters))


def _compute_secret_digest(node: Node) -> str:
    first_secret = node.cluster_config.load_secrets().list_secrets()[0]
    return hmac.digest(first_secret, b"secret digest", "sha256").hex()

"""Explains a missing quorum that is due to certificates from before a rotation.

Both sides of a failed handshake see only an unknown authority, so they compare its generation.
That certificate is not authenticated, and decides nothing but the text of /readyz. A node that has
missed its removal learns of it from an operator listener, which it can still verify.
"""

import asyncio
import ssl
from typing import NoReturn

import aiohttp
from cryptography import x509

from sparsefed.cluster.config.cluster_config import NodeConfig, PeerService
from sparsefed.cluster.config.tls import create_member_check_context
from sparsefed.cluster.node.peers import TIMEOUT_SECONDS, call_peer, create_peer_session
from sparsefed.cluster.node.registration import stop_removed_node
from sparsefed.cluster.node.runtime import REASON_BYTES, Node
from sparsefed.etcd.start.report_exchange import REPORT_PATH
from sparsefed.operations.authentication import MEMBER_CHECK_PATH

_CHECK_SECONDS = 2.0


async def report_outdated_certificates(node: Node) -> NoReturn:
    identity = node.cluster_config.get_identity_path(node.name, "peer").read_text("ascii")
    own_generation = _get_issuer_generation(identity)
    while True:
        generations = {node.name: own_generation}
        for voter in node.membership.list_known_voters() if node.is_waiting_for_quorum() else []:
            generations[voter.name] = await _fetch_generation(node, voter, own_generation)
            if generations[voter.name] > own_generation and await _is_removed(node, voter):
                stop_removed_node(node)
        newest_generation = max(generations.values())
        names = ", ".join(name for name, item in generations.items() if item < newest_generation)
        reason = names and (
            f"the certificates of {names} are from before a rotation. An operator must copy the "
            f"current configuration directory to {names} and restart it, with its data directory, "
            "unless it was removed from the cluster"
        )
        node.state.certificate_reason = reason.encode()[:REASON_BYTES]
        await asyncio.sleep(_CHECK_SECONDS)


async def _fetch_generation(node: Node, voter: NodeConfig, own_generation: int) -> int:
    """Return `own_generation` unless `voter` is running and one of the two refuses the other."""
    address = voter.host, voter.peer_port + PeerService.COLD_START
    try:
        text = await asyncio.to_thread(ssl.get_server_certificate, address, timeout=TIMEOUT_SECONDS)
        if (generation := _get_issuer_generation(text)) == own_generation:
            return own_generation
    except (OSError, ValueError):
        return own_generation
    async with create_peer_session(node.cluster_config, node.name) as session:
        report = await call_peer(session, voter, PeerService.COLD_START, REPORT_PATH, object)
    return own_generation if report else generation


async def _is_removed(node: Node, voter: NodeConfig) -> bool:
    """Return False unless `voter` proves its identity and does not list `node` as a member."""
    context, server_name = create_member_check_context(node.cluster_config)
    try:
        async with (
            aiohttp.ClientSession(timeout=aiohttp.ClientTimeout(_CHECK_SECONDS)) as session,
            session.get(
                f"https://{voter.operator_address}{MEMBER_CHECK_PATH}",
                params={"name": node.name},
                ssl=context,
                server_hostname=server_name,
                raise_for_status=True,
            ) as response,
        ):
            return await response.read() == b"false"
    except (aiohttp.ClientError, OSError):
        return False


def _get_issuer_generation(certificate: str) -> int:
    """An authority's name ends with its generation, except for one that 0.1.0 has created."""
    issuer = x509.load_pem_x509_certificate(certificate.encode()).issuer
    last_word = issuer.rfc4514_string().rpartition(" ")[2]
    return int(last_word) if last_word.isdecimal() else 0

"""Small JSON requests between nodes, over mutual TLS."""

import asyncio
from functools import cache, partial
from typing import TypeVar

import aiohttp
import msgspec
import structlog
from aiohttp import hdrs

from sparsefed.cluster.config.cluster_config import ClusterConfig, NodeConfig, PeerService
from sparsefed.cluster.config.tls import create_peer_client_context
from sparsefed.storage.etcd_copies import Verification
from sparsefed.storage.hedging import discard_outcome

TIMEOUT_SECONDS = 1.0
# A new connection takes three round trips, and the TLS handshake needs a busy peer's CPU twice.
CONNECTION_TIMEOUT_SECONDS = 4.0
VERIFIED_PATH = "/v1/database/verified"

# A replaced machine keeps its name, but may have another address.
_DNS_CACHE_SECONDS = 1

Response = TypeVar("Response")

_running_requests: set[asyncio.Task[object]] = set()


def create_peer_session(config: ClusterConfig, node_name: str) -> aiohttp.ClientSession:
    # No connection limit: requests to a paused node must not hold up those to the others.
    context = create_peer_client_context(config, node_name)
    connector = aiohttp.TCPConnector(ssl=context, limit=0, ttl_dns_cache=_DNS_CACHE_SECONDS)
    return aiohttp.ClientSession(connector=connector)


def get_origin(node: NodeConfig, service: PeerService) -> str:
    return f"https://{node.get_peer_address(service)}"


async def call_peer(
    session: aiohttp.ClientSession,
    node: NodeConfig,
    service: PeerService,
    path: str,
    response_type: type[Response],
    body: object = None,
    timeout_seconds: float = TIMEOUT_SECONDS,
) -> Response | None:
    """Send a GET, or a PUT of `body`. Return None if the node does not answer in time.

    A late GET continues, because its cancellation would close the connection, and the next call
    would be as slow. Its response is discarded.
    """
    url = get_origin(node, service) + path
    send_request = partial(_send_request, session, node, url, response_type, body)
    if body is not None or timeout_seconds >= CONNECTION_TIMEOUT_SECONDS:
        return await send_request(timeout_seconds)
    request = asyncio.create_task(send_request(CONNECTION_TIMEOUT_SECONDS))
    _running_requests.add(request)
    request.add_done_callback(_running_requests.remove)
    request.add_done_callback(discard_outcome)
    await asyncio.wait([request], timeout=timeout_seconds)
    return request.result() if request.done() else None


async def _send_request(
    session: aiohttp.ClientSession,
    node: NodeConfig,
    url: str,
    response_type: type[Response],
    body: object,
    timeout_seconds: float,
) -> Response | None:
    try:
        async with session.request(
            hdrs.METH_GET if body is None else hdrs.METH_PUT,
            url,
            data=None if body is None else msgspec.json.encode(body),
            timeout=aiohttp.ClientTimeout(timeout_seconds),
            raise_for_status=True,
        ) as response:
            return msgspec.json.decode(await response.read(), type=response_type)
    except aiohttp.ClientConnectorCertificateError as error:
        _log_certificate_error(node.name, str(error.certificate_error))
        return None
    except (aiohttp.ClientError, OSError):
        return None


async def fetch_verification(
    session: aiohttp.ClientSession, voter: NodeConfig, timeout_seconds: float = TIMEOUT_SECONDS
) -> Verification | None:
    """Return whether the etcd database of `voter` is verified, or None without an answer."""
    service = PeerService.COLD_START
    is_verified = await call_peer(
        session, voter, service, VERIFIED_PATH, bool, None, timeout_seconds
    )
    if is_verified is None:
        return None
    return Verification.VERIFIED if is_verified else Verification.UNVERIFIED


@cache
def _log_certificate_error(node_name: str, message: str) -> None:
    """Log each error once. Callers poll, and cannot tell such a peer from a stopped one."""
    structlog.get_logger().warning("peer_certificate_refused", peer=node_name, error=message)

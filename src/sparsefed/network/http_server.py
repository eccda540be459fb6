"""Serves an aiohttp application over TLS, with bounded connections and timeouts."""

import asyncio
import contextlib
import logging
import socket
import ssl
from collections.abc import AsyncIterator, Callable, Container

from aiohttp import web
from aiohttp.http import HttpProcessingError
from aiohttp.typedefs import Handler

from sparsefed.network.connection_limit import ConnectionLimit, PeerAddress
from sparsefed.network.listening import serve_connections
from sparsefed.network.tls_stream import HANDSHAKE_TIMEOUT_SECONDS

# Longer than the 60 s after which common load balancers close an idle connection themselves.
IDLE_TIMEOUT_SECONDS = 75.0
ON_CONNECTION = web.AppKey[Callable[[], None]]("on_connection")
"""An application's function that runs before each TLS handshake, in the connection's context."""

_SHUTDOWN_SECONDS = 2.0
_MAPPED_IPV4_PREFIX = "::ffff:"

_logger = logging.getLogger(__name__)
# A malformed request gets status 400. Its traceback would let any client fill the disk.
_logger.addFilter(
    lambda record: not (record.exc_info and isinstance(record.exc_info[1], HttpProcessingError))
)


@web.middleware
async def _unmap_ipv4_caller(request: web.Request, handler: Handler) -> web.StreamResponse:
    """A dual-stack socket reports an IPv4 client by an IPv6 address."""
    if request.remote and request.remote.startswith(_MAPPED_IPV4_PREFIX):
        request = request.clone(remote=request.remote.removeprefix(_MAPPED_IPV4_PREFIX))
    return await handler(request)


@contextlib.asynccontextmanager
async def serve_http(
    application: web.Application,
    server_socket: socket.socket,
    tls_context: ssl.SSLContext,
    public_paths: Container[str] = (),
) -> AsyncIterator[None]:
    """Serve on `server_socket`. On exit, close it and finish the requests in progress.

    A request outside `public_paths` counts as authenticated once it has passed all middlewares.
    """
    limit = ConnectionLimit()

    @web.middleware
    async def mark_connection(request: web.Request, handler: Handler) -> web.StreamResponse:
        if request.path not in public_paths:
            limit.mark_authenticated(request.get_extra_info("peername"))
        return await handler(request)

    async def start_connection(connected_socket: socket.socket, address: PeerAddress) -> None:
        limit.add_connection(connected_socket, address)
        if on_connection := application.get(ON_CONNECTION):
            on_connection()
        await asyncio.get_running_loop().connect_accepted_socket(
            server,
            connected_socket,
            ssl=tls_context,
            ssl_handshake_timeout=HANDSHAKE_TIMEOUT_SECONDS,
            ssl_shutdown_timeout=_SHUTDOWN_SECONDS,
        )

    application.middlewares.insert(0, _unmap_ipv4_caller)
    application.middlewares.append(mark_connection)
    runner = web.AppRunner(
        application,
        access_log=None,
        auto_decompress=False,
        keepalive_timeout=IDLE_TIMEOUT_SECONDS,
        logger=_logger,
        shutdown_timeout=_SHUTDOWN_SECONDS,
    )
    await runner.setup()
    assert runner.server is not None
    server = runner.server
    try:
        with serve_connections(server_socket, start_connection):
            yield
    finally:
        await runner.cleanup()

"""Framed requests between nodes, over TLS.

A connection carries one request at a time. HTTP costs more CPU (journal/blob-replication.md).
"""

import asyncio
import socket
import struct
from collections import defaultdict
from collections.abc import AsyncIterator, Awaitable, Callable
from contextlib import asynccontextmanager, closing, suppress
from enum import IntEnum
from typing import NamedTuple

import numpy as np
from OpenSSL import SSL

from sparsefed.network.connection_limit import ConnectionLimit, PeerAddress
from sparsefed.network.listening import create_server_socket, serve_connections
from sparsefed.network.tls_stream import TlsStream
from sparsefed.storage.blobs import MAXIMUM_BLOB_BYTES, BlobData, BlobUnavailableError

FORMAT_VERSION = 1
HEADER = struct.Struct("<BBQ96s")  # Format version, type, body size, NUL-padded key.
# Other tasks run after each chunk, even if the socket could take or give more.
CHUNK_BYTES = 2**20
# Otherwise a connection from a machine that lost power would stay open for ever.
IDLE_TIMEOUT_SECONDS = 3600
MAXIMUM_IDLE_CONNECTION_COUNT = 16

Address = tuple[str, int]


class FrameType(IntEnum):
    WRITE = 1
    READ = 2
    STATUS = 3
    SUCCESS = 4
    FAILURE = 5
    SUM = 6
    OUTCOMES = 8
    HEALTH = 9  # 7 had another body. A node refuses an unknown type without an error in its log.


class Frame(NamedTuple):
    type: int
    key: str = ""
    body: BlobData = b""


RequestHandler = Callable[[Frame], Awaitable[BlobData]]
"""Returns the response's body, or raises BlobUnavailableError."""
ProgressHandler = Callable[[], None]
"""Called after each `CHUNK_BYTES` of a body."""


async def _send_frame(
    stream: TlsStream, frame: Frame, on_progress: ProgressHandler = lambda: None
) -> None:
    body = memoryview(frame.body).cast("B")
    header = HEADER.pack(FORMAT_VERSION, frame.type, len(body), frame.key.encode("ascii"))
    await stream.send([header, body[:CHUNK_BYTES]])
    for start in range(CHUNK_BYTES, len(body), CHUNK_BYTES):
        on_progress()
        await asyncio.sleep(0)
        await stream.send([body[start : start + CHUNK_BYTES]])


async def _receive_frame(stream: TlsStream, on_progress: ProgressHandler = lambda: None) -> Frame:
    data = b""
    while len(data) < HEADER.size:
        data += await stream.receive(IDLE_TIMEOUT_SECONDS)
    version, frame_type, size, key = HEADER.unpack_from(data)
    if version != FORMAT_VERSION or size > MAXIMUM_BLOB_BYTES:
        raise ConnectionError(f"unsupported frame of format version {version} and {size} bytes")
    body = np.empty(size, np.uint8).data  # Zeroing a large bytearray would stall the event loop.
    data, offset = data[HEADER.size :], 0
    while offset + len(data) < size:
        body[offset : offset + len(data)] = data
        offset += len(data)
        if offset % CHUNK_BYTES < len(data):
            on_progress()
            await asyncio.sleep(0)
        data = await stream.receive()
    body[offset:] = data
    return Frame(frame_type, key.rstrip(b"\0").decode("latin-1"), body)


class BlobClient:
    """Sends requests, and keeps the idle connections to each node."""

    def __init__(self, tls_context: SSL.Context) -> None:
        self._tls_context = tls_context
        self._idle_connections: dict[Address, list[TlsStream]] = defaultdict(list)

    async def request(
        self, address: Address, frame: Frame, timeout_seconds: float, extends_timeout: bool = False
    ) -> BlobData:
        """Return the response's body. Requests are idempotent, so one may be sent twice.

        With `extends_timeout`, `timeout_seconds` start again after each `CHUNK_BYTES` of a body.
        """
        timeout = asyncio.timeout(timeout_seconds)

        def restart_timeout() -> None:
            if extends_timeout and not timeout.expired():
                timeout.reschedule(asyncio.get_running_loop().time() + timeout_seconds)

        try:
            async with timeout:
                response = await self._exchange_on_any_connection(address, frame, restart_timeout)
        except OSError as error:
            self._close_idle_connections(address)
            response = Frame(FrameType.FAILURE, body=(str(error) or "timeout").encode())
        if response.type != FrameType.SUCCESS:
            raise BlobUnavailableError(f"{address[0]}:{address[1]}: {str(response.body, 'utf-8')}")
        return response.body

    def close(self) -> None:
        for address in self._idle_connections:
            self._close_idle_connections(address)

    async def _exchange_on_any_connection(
        self, address: Address, frame: Frame, on_progress: ProgressHandler
    ) -> Frame:
        if self._idle_connections[address]:
            with suppress(ConnectionError):
                connection = self._idle_connections[address].pop()
                return await self._exchange(address, connection, frame, on_progress)
            self._close_idle_connections(address)  # The node has restarted since their last use.
        connection = await TlsStream.connect(self._tls_context, *address)
        return await self._exchange(address, connection, frame, on_progress)

    async def _exchange(
        self, address: Address, connection: TlsStream, frame: Frame, on_progress: ProgressHandler
    ) -> Frame:
        try:
            await _send_frame(connection, frame, on_progress)
            response = await _receive_frame(connection, on_progress)
        except BaseException:
            connection.close()
            raise
        idle_connections = self._idle_connections[address]
        idle_connections.append(connection)
        if len(idle_connections) > MAXIMUM_IDLE_CONNECTION_COUNT:
            idle_connections.pop(0).close()
        return response

    def _close_idle_connections(self, address: Address) -> None:
        while self._idle_connections[address]:
            self._idle_connections[address].pop().close()


@asynccontextmanager
async def serve_requests(
    handler: RequestHandler, address: Address, tls_context: SSL.Context
) -> AsyncIterator[None]:
    """Answer requests until the context exits. `tls_context` must authenticate the clients."""
    limit = ConnectionLimit()

    async def serve_connection(connected_socket: socket.socket, peer: PeerAddress) -> None:
        limit.add_connection(connected_socket, peer)
        with closing(TlsStream(tls_context, connected_socket)) as stream:
            await stream.perform_handshake()  # Only an authenticated node gets the idle timeout.
            while True:
                limit.mark_authenticated(peer)
                request = await _receive_frame(stream)
                await _send_frame(stream, await _create_response(handler, request))
                del request  # An idle connection must not keep a blob in memory.

    with serve_connections(create_server_socket(*address), serve_connection):
        yield


async def _create_response(handler: RequestHandler, request: Frame) -> Frame:
    try:
        return Frame(FrameType.SUCCESS, body=await handler(request))
    except BlobUnavailableError as error:
        return Frame(FrameType.FAILURE, body=str(error).encode())

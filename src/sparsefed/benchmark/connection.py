"""The load generator's HTTPS connection. It hashes a download instead of storing it.

A general HTTP client takes several times the CPU of the gateway that it is to measure.
"""

import asyncio
import socket
import ssl
import struct
import time
from contextlib import ExitStack
from http import HTTPStatus
from typing import NamedTuple, cast

import httptools
import xxhash

from sparsefed.device.transport import StatusError
from sparsefed.protocol import framing

# The connections of a process share it, because each consumes its content at once.
_RECEIVE_BUFFER = memoryview(bytearray(1 << 18))
_AGENT_SOCKET_OPTIONS: list[tuple[int, int, int | bytes]] = [
    (socket.IPPROTO_TCP, socket.TCP_MAXSEG, 1_460),
    (socket.IPPROTO_TCP, socket.TCP_QUICKACK, 0),
    (socket.SOL_SOCKET, socket.SO_RCVBUF, 32_768),
    (socket.SOL_SOCKET, socket.SO_SNDBUF, 32_768),
    (socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0)),
]


class ReplayResponse(NamedTuple):
    message: bytes
    download_bytes: int
    download_digest: int
    download: bytes
    """Empty unless the caller has asked to keep it."""


class _ResponseParser:
    """The methods named `on_...` are the callbacks of httptools."""

    def __init__(self, keeps_download: bool) -> None:
        self._keeps_download = keeps_download
        self._chunks: list[bytes] = []
        self.response: asyncio.Future[ReplayResponse] = asyncio.get_running_loop().create_future()
        self.http_parser = httptools.HttpResponseParser(self)
        self._retry_seconds = 0
        self._start = b""
        self._message: bytes | None = None
        self._download_bytes = 0
        self._digest = xxhash.xxh3_64()

    def on_header(self, name: bytes, value: bytes) -> None:
        if name.lower() == b"retry-after":
            self._retry_seconds = int(value)

    def on_body(self, data: bytes) -> None:
        if self._message is None:
            self._start += data
            prefix = self._start[: framing.REPLY_PREFIX_BYTES]
            stop = framing.REPLY_PREFIX_BYTES + int.from_bytes(prefix, "little")
            if len(self._start) < stop:
                return
            self._message, data = self._start[len(prefix) : stop], self._start[stop:]
        self._download_bytes += len(data)
        self._digest.update(data)
        if self._keeps_download:
            self._chunks.append(data)

    def on_message_complete(self) -> None:
        if (status := self.http_parser.get_status_code()) < HTTPStatus.OK:
            return
        if status != HTTPStatus.OK:
            self.fail(StatusError(status, self._retry_seconds))
        elif not self.response.done():
            digest, download = self._digest.intdigest(), b"".join(self._chunks)
            self.response.set_result(
                ReplayResponse(self._message or b"", self._download_bytes, digest, download)
            )

    def fail(self, error: Exception) -> None:
        if not self.response.done():
            self.response.set_exception(error)


class Connection(asyncio.BufferedProtocol):
    def __init__(self, timeout_seconds: float) -> None:
        self._timeout_seconds = timeout_seconds
        self._parser: _ResponseParser | None = None
        self._progress_time = 0.0

    async def post(self, body: bytes, keeps_download: bool = False) -> ReplayResponse:
        """Raise StatusError, or OSError if the gateway fails or is silent for the timeout."""
        if self._transport.is_closing():
            raise ConnectionError("the gateway closed the connection")
        self._parser = parser = _ResponseParser(keeps_download)
        head = b"POST / HTTP/1.1\r\nHost:s\r\nContent-Length:%d\r\n\r\n" % len(body)
        self._transport.write(head + body)
        self._progress_time = time.monotonic()
        while not parser.response.done():
            remaining_seconds = self._progress_time + self._timeout_seconds - time.monotonic()
            if remaining_seconds <= 0:
                parser.fail(TimeoutError(f"the gateway was silent for {self._timeout_seconds} s"))
            await asyncio.wait([parser.response], timeout=remaining_seconds)
        return parser.response.result()

    def close(self) -> None:
        self._transport.abort()  # Like the agent, it sends no closing alert.

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self._transport = cast(asyncio.Transport, transport)

    def connection_lost(self, exc: Exception | None) -> None:
        if self._parser is not None:
            self._parser.fail(ConnectionError(str(exc or "the gateway closed the connection")))

    def get_buffer(self, sizehint: int) -> memoryview:
        return _RECEIVE_BUFFER

    def buffer_updated(self, nbytes: int) -> None:
        assert self._parser is not None
        self._progress_time = time.monotonic()
        self._parser.http_parser.feed_data(_RECEIVE_BUFFER[:nbytes])


async def open_connection(
    address: str, tls_context: ssl.SSLContext, timeout_seconds: float, has_agent_options: bool
) -> Connection:
    host, _, port = address.rpartition(":")
    host, loop = host.strip("[]"), asyncio.get_running_loop()
    connection = Connection(timeout_seconds)
    async with asyncio.timeout(timeout_seconds):
        if not has_agent_options:
            await loop.create_connection(lambda: connection, host, int(port), ssl=tls_context)
            return connection
        with ExitStack() as stack:
            raw_socket = stack.enter_context(socket.socket())
            raw_socket.setblocking(False)
            for option in _AGENT_SOCKET_OPTIONS:
                raw_socket.setsockopt(*option)
            await loop.sock_connect(raw_socket, (host, int(port)))
            stack.pop_all()
        await loop.create_connection(
            lambda: connection, sock=raw_socket, ssl=tls_context, server_hostname=host
        )
    return connection
